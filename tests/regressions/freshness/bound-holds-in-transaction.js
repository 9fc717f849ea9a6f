// A read with an explicit staleness bound runs in an interactive transaction whose snapshot is older than the bound.
// CONTROL=1 asks for the same freshness with a commit token, which is refused.
// Bug id: core-03.
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sendAdmin,
  sleep,
  startCluster,
} from "../support/harness.js";

const {
  nodes: [node],
} = await startCluster();
await sendAdmin(node, "PUT", "/databases/shop", {});
await runPipeline(node, "shop", ["CREATE TABLE stock(quantity)", "INSERT INTO stock VALUES (1)"]);
const { baton } = await runPipeline(node, "shop", ["BEGIN", "SELECT quantity FROM stock"], {
  keepOpen: true,
});
const update = await runPipeline(node, "shop", "UPDATE stock SET quantity = 0");
if (!baton || update.status !== 200) throw new Error("the setup requests failed");
await sleep(3000);

const hint = IS_CONTROL ? `min_token=${update.token}` : "max_staleness_ms=100";
const read = await runPipeline(node, "shop", `/*+ ${hint} */ SELECT quantity FROM stock`, {
  baton,
});
if (read.status === 0) throw new Error(read.text);
reportVerdict(
  read.rows[0]?.[0]?.[0] === "1",
  `a read with ${hint}, 3000 ms after quantity was set to 0, got ${read.status} ${read.json.code ?? JSON.stringify(read.rows[0])}`,
);
