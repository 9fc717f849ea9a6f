// The pin of `child` is damaged, and the PUT of the pin of its own fork `grandchild` is slow. Meanwhile `child` compacts its
// inherited layers and `source` is purged. The fork request succeeds, but its layers are deleted. CONTROL=1 omits the damage.
// Bug id: ops-72.
import { IS_CONTROL, reportVerdict, sendRequest, sleep, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { createItemDatabase } from "../support/purge_support.js";

// With the layer that `child` gets from the log, a compaction is due.
const LAYER_COUNT = 7;
const cluster = await ManualCluster.start();
const node = await cluster.addNode("us-1", "us", { usesProxy: true });
await createItemDatabase(cluster, node, "source");
for (let index = 0; index < LAYER_COUNT; ++index) {
  await cluster.requireSql(node, "source", "INSERT INTO item VALUES (randomblob(3000))");
  await cluster.requireAdmin(node, "POST", "/databases/source/sleep", {});
}
const { token } = await cluster.requireSql(node, "source", "INSERT INTO item VALUES (1)");
await cluster.requireSql(node, "source", "INSERT INTO item VALUES (2)");
await cluster.requireAdmin(node, "PUT", "/databases/child", {
  fork_from: { database: "source", token },
});
const [pinKey] = await cluster.listKeys("us", /\/pins\/\w+\/\d+\//);
if (!IS_CONTROL)
  await sendRequest(cluster.buildObjectUrl("us", pinKey), { method: "PUT", body: Buffer.alloc(1) });
let isDelayed = true;
node.proxy.intercept = async ({ method, url }) => {
  while (isDelayed && method === "PUT" && url.includes("/pins/")) await sleep(5);
  return "pass";
};
await cluster.requireSql(node, "child", "SELECT 1");
await sleep(1500);
const startTime = Date.now();
const forkRequest = cluster.sendAdmin(node, "PUT", "/databases/grandchild", {
  fork_from: { database: "child" },
});
const childLayerPattern = new RegExp(`layers/${pinKey.split("/").at(-1)}`);
await waitUntil(
  async () => {
    await cluster.requireSql(node, "child", "SELECT 1");
    return (await cluster.listKeys("us", childLayerPattern)).length > 1;
  },
  20000,
  "child has compacted",
);
await sleep(500);
const purge = await cluster.sendAdmin(node, "DELETE", "/databases/source?purge=true");
isDelayed = false;
const fork = await forkRequest;
const delayMs = Date.now() - startTime;
await cluster.stopNode(node);
const reader = await cluster.addNode("us-2", "us");
const sql = "SELECT count(*), sum(length(hex(value))) FROM item";
await cluster.requireSql(reader, "child", sql);
const read = await cluster.runSql(reader, "grandchild", sql);
reportVerdict(
  fork.status < 300 && Number(read.rows[0]?.[0][0]) !== LAYER_COUNT + 1,
  `purge ${purge.status}, fork ${fork.status} after ${delayMs} ms, its read ${read.status} ${read.rows[0] ?? read.text.slice(0, 250)}`,
);
