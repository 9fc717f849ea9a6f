// One bit flips in the location hint that the eu bucket holds for a database of us. CONTROL=1 deletes the hint instead.
// Bug id: ops-13.
import { IS_CONTROL, reportVerdict, sendRequest, sleep, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const usNode = await cluster.addNode("us-1", "us");
const euNode = await cluster.addNode("eu-1", "eu");
await sleep(1000);
await cluster.requireAdmin(usNode, "PUT", "/databases/shop", {});
await cluster.requireSql(usNode, "shop", "CREATE TABLE orders(x)");
let key;
await waitUntil(
  async () => ([key] = await cluster.listKeys("eu", /\/manifests\/shop$/)).length > 0,
  10000,
  "the hint is stored",
);
const url = cluster.buildObjectUrl("eu", key);
const bytes = Buffer.from(await (await fetch(url)).arrayBuffer());
bytes[10] ^= 1;
await sendRequest(url, IS_CONTROL ? { method: "DELETE" } : { method: "PUT", body: bytes });

const verification = await cluster.runCli(usNode, "verify", "shop");
let response;
for (let index = 0; index < 3; ++index, await sleep(1000))
  response = await cluster.runSql(euNode, "shop", "SELECT * FROM orders");
const isRepaired = !bytes.equals(Buffer.from(await (await fetch(url)).arrayBuffer()));
reportVerdict(
  response.status !== 200 || !isRepaired,
  `hint repaired: ${isRepaired}; verify through us: exit code ${verification.exitCode}; query through eu: ${response.status} ${response.status === 200 ? "" : response.text}`,
);
