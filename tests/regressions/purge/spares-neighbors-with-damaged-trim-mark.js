// The trim mark of a running node's stream and one manifest are damaged. The purge stops that stream, so an intact neighbor, which
// worked until then, is unreadable permanently. The remedy in the error message does not help. CONTROL=1 omits the purge.
// Bug id: ops-71.
import { IS_CONTROL, reportVerdict, sendRequest, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { createItemDatabase } from "../support/purge_support.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("us-1", "us");
for (const name of ["shop", "neighbor"]) await createItemDatabase(cluster, node, name);
const [markKey] = await cluster.listKeys("us", /streams\//);
const [manifestKey] = await cluster.listKeys("us", /manifests?\/shop$/);
for (const key of [markKey, manifestKey])
  await sendRequest(cluster.buildObjectUrl("us", key), { method: "PUT", body: Buffer.alloc(1) });
await cluster.requireSql(node, "neighbor", "INSERT INTO item VALUES ('acknowledged')");
const statuses = [];
while (!IS_CONTROL && statuses.length < 2 && statuses.at(-1) !== 200) {
  const purge = await cluster.sendAdmin(node, "DELETE", "/databases/shop?purge=true");
  statuses.push(purge.status);
  if (purge.text.includes("delete this trim mark"))
    await sendRequest(cluster.buildObjectUrl("us", markKey), { method: "DELETE" });
}
await sleep(3000);
const release = await cluster.sendAdmin(node, "POST", "/databases/neighbor/sleep", {});
await cluster.stopNode(node, "SIGKILL");
await cluster.startNode(node);
const read = await cluster.runSql(node, "neighbor", "SELECT value FROM item");
const fork = await cluster.sendAdmin(node, "PUT", "/databases/copy", {
  fork_from: { database: "neighbor" },
});
reportVerdict(
  read.rows[0]?.length !== 1,
  `purges [${statuses}], neighbor: sleep ${release.status}, fork ${fork.status}, read ${read.status} ${read.rows[0] ?? read.text}`,
);
