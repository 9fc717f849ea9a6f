// A store that is consistent when a node starts, and later returns an old manifest, makes a linearizable read stale.
// CONTROL=1 keeps the store consistent.
import { IS_CONTROL, reportVerdict, sendRequest } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("us-1", "us", { usesProxy: true });
async function writeAndSleep(sql) {
  await cluster.requireSql(node, "shop", sql);
  await cluster.requireAdmin(node, "POST", "/databases/shop/sleep", { drop_cache: true });
}
await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
await writeAndSleep("CREATE TABLE counter AS SELECT 1 AS value");
const [key] = await cluster.listKeys("us", /manifests\/shop$/);
const body = Buffer.from(await (await fetch(cluster.buildObjectUrl("us", key))).arrayBuffer());
await sendRequest(cluster.buildObjectUrl("us", "old-manifest"), { method: "PUT", body });
await writeAndSleep("UPDATE counter SET value = 2");

node.proxy.intercept = async (request) => {
  if (IS_CONTROL || !request.url.endsWith(key)) return "pass";
  // A distant write takes longer than the read.
  if (request.method === "PUT") return new Promise(() => {});
  request.url = "/bucket-us/old-manifest";
  return "pass";
};
const { status, rows } = await cluster.runSql(node, "shop", "SELECT value FROM counter");
reportVerdict(rows[0]?.[0][0] === "1", `after a write of 2, a read got ${status} ${rows[0]}`);
