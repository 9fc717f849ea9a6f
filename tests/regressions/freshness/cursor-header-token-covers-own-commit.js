// A Wakedb-Commit-Token header must not name a state before a commit of its own response.
// Bug id: known-06.
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sendAdmin,
  sendRequest,
  startCluster,
} from "../support/harness.js";

const [node] = (await startCluster()).nodes;
await sendAdmin(node, "PUT", "/databases/shop", {});
await runPipeline(node, "shop", "CREATE TABLE item (label)");
const steps = [
  `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < ${IS_CONTROL ? 10 : 400}) SELECT hex(zeroblob(50000)) FROM n`,
  "INSERT INTO item VALUES ('own write')",
].map((sql) => ({ stmt: { sql } }));
const response = await sendRequest(`${node.url}/db/shop/v3/cursor`, {
  body: { baton: null, batch: { steps } },
});
const headerToken = response.headers.get("wakedb-commit-token");
const read = await runPipeline(node, "shop", "SELECT count(*) FROM item");
const hasCommitted = read.rows[0][0][0] === "1";
reportVerdict(
  hasCommitted && (headerToken === null || headerToken < read.token),
  `committed=${hasCommitted} header=${headerToken?.slice(-4)} commit=${read.token.slice(-4)}`,
);
