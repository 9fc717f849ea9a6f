// The deleted manifest of a restorable database is missing for longer than the grace period.
// Garbage collection purges the database, so putting the object back does not restore it. CONTROL=1 keeps the object.
// Bug id: ops-53.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { createItemDatabase } from "../support/purge_support.js";

const cluster = await ManualCluster.start({
  settings: {
    collection_grace_period: "1s",
    collection_step_interval: "10ms",
    collection_pass_interval: "500ms",
  },
});
const node = await cluster.addNode("us-1", "us");
await createItemDatabase(cluster, node, "shop");
await cluster.requireAdmin(node, "DELETE", "/databases/shop");
const [key] = await cluster.listKeys("us", /\/deleted[^/]*\/shop\//);
if (!key) throw new Error("the database has no deleted manifest");
const url = cluster.buildObjectUrl("us", key);
const body = await (await fetch(url)).arrayBuffer();
if (!IS_CONTROL) await fetch(url, { method: "DELETE" });
await sleep(5000);
await fetch(url, { method: "PUT", body });
const undeletion = await cluster.sendAdmin(node, "POST", "/databases/shop/undelete", {
  new_name: "copy",
});
const read = await cluster.runSql(node, "copy", "SELECT count(*) FROM item");
reportVerdict(
  read.rows[0]?.length !== 1,
  `the undeletion got ${undeletion.status}, and the read ${read.status}`,
);
