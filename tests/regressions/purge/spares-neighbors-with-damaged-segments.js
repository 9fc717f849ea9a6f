// The segments of a running node's stream and one manifest are damaged. The purge stops that stream, so a neighbor loses the
// only intact copy of its commits. CONTROL=1 omits the purge.
// Bug id: ops-71.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { createItemDatabase, damageObject } from "../support/purge_support.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("us-1", "us");
for (const name of ["shop", "neighbor", "other"]) await createItemDatabase(cluster, node, name);
await cluster.requireSql(node, "neighbor", "INSERT INTO item VALUES ('acknowledged')");
for (const key of await cluster.listKeys("us", /\/log\/|manifests\/(shop|other)$/))
  await damageObject(cluster, new RegExp(`${key}$`));
const purge = IS_CONTROL
  ? { status: 200 }
  : await cluster.sendAdmin(node, "DELETE", "/databases/shop?purge=true");
const release = await cluster.sendAdmin(node, "POST", "/databases/neighbor/sleep", {
  drop_cache: true,
});
const read = await cluster.runSql(node, "neighbor", "SELECT value FROM item");
reportVerdict(
  purge.status !== 200 || read.rows[0]?.length !== 1,
  `purge ${purge.status}, neighbor: sleep ${release.status}, read ${read.status} ${read.rows[0] ?? read.text}`,
);
