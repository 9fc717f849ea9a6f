// A client abandons an undelete whose store request is slow, repeats it on another node, and then deletes the database.
// The first request continues and makes the database live again. CONTROL=1 omits the delay.
// Bug id: ops-130.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const node = await cluster.addNode("us-1", "us");
const slowNode = await cluster.addNode("eu-1", "eu", { usesProxy: true });
const { id } = await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
await cluster.requireSql(node, "shop", "CREATE TABLE item AS SELECT 1 AS value");
await cluster.requireAdmin(node, "DELETE", "/databases/shop");
let resumeRequests;
const resumed = new Promise((resolve) => (resumeRequests = () => resolve("pass")));
if (!IS_CONTROL)
  slowNode.proxy.intercept = (request) => (request.url.includes("shop") ? resumed : "pass");
const startTime = Date.now();
const first = await cluster.sendAdmin(
  slowNode,
  "POST",
  "/databases/shop/undelete",
  { id },
  { timeoutMs: 1000 },
);
if (first.status !== 201)
  await cluster.requireAdmin(node, "POST", "/databases/shop/undelete", { id });
await cluster.requireAdmin(node, "DELETE", "/databases/shop");
resumeRequests();
const delayMs = Date.now() - startTime;
await sleep(5000);
const read = await cluster.runSql(node, "shop", "SELECT value FROM item");
reportVerdict(
  read.status !== 404,
  `a read after the deletion got ${read.status} ${JSON.stringify(read.rows[0])}, delayMs=${delayMs}`,
);
