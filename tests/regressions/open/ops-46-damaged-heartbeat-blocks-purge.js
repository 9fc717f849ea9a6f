// The heartbeat of a dead node is damaged. The purge of an unrelated database with a damaged manifest then fails.
// CONTROL=1 damages only the manifest.
import { IS_CONTROL, reportVerdict, sendRequest, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { createItemDatabase } from "../support/purge_support.js";
const cluster = await ManualCluster.start();
const damageObject = (key) =>
  sendRequest(cluster.buildObjectUrl("us", key), { method: "PUT", body: Buffer.alloc(1) });
let node = await cluster.addNode("us-1", "us");
await createItemDatabase(cluster, node, "neighbor");
for (let index = 0; index < 5; ++index)
  await cluster.requireSql(node, "neighbor", "INSERT INTO item VALUES (1)");
const [heartbeatKey] = await cluster.listKeys("us", /us-1$/);
await cluster.stopNode(node, "SIGKILL");
node = await cluster.addNode("us-2", "us");
await cluster.requireAdmin(node, "POST", "/databases/neighbor/sleep", {});
await cluster.stopNode(node);
await cluster.startNode(node);
if (!IS_CONTROL) await damageObject(heartbeatKey);
await createItemDatabase(cluster, node, "intact");
const intactPurge = await cluster.sendAdmin(node, "DELETE", "/databases/intact?purge=true");
await createItemDatabase(cluster, node, "shop");
await damageObject((await cluster.listKeys("us", /manifests?\/shop$/))[0]);
const purges = [];
while (purges.length < 4 && purges.at(-1)?.status !== 200) {
  purges.push(await cluster.sendAdmin(node, "DELETE", "/databases/shop?purge=true"));
  await sleep(500);
}
const { rows } = await cluster.requireSql(node, "neighbor", "SELECT count(*) FROM item");
reportVerdict(
  purges.at(-1).status !== 200,
  `the purges got ${purges.map(({ status }) => status)} ${purges.at(-1).text}; an intact database's purge ${intactPurge.status}; the neighbor has ${rows[0]} rows`,
);
