// A current node purges a database of a 0.3.0 node, whose next summary slot must not copy the purged rows.
// CONTROL=1 runs the current release on both nodes.
// Bug id: known-32.
import { IS_CONTROL, PREVIOUS_WAKEDB, reportVerdict, WAKEDB } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { createItemDatabase, INSERT_MARKED_ROW, listMarkedKeys } from "../support/purge_support.js";

const cluster = await ManualCluster.start();
const owner = await cluster.addNode("us-1", "us", {
  binary: IS_CONTROL ? WAKEDB : PREVIOUS_WAKEDB,
});
for (const name of ["neighbor", "shop"]) await createItemDatabase(cluster, owner, name);
await cluster.requireSql(owner, "shop", Array(3).fill(INSERT_MARKED_ROW));
const purger = await cluster.addNode("us-2", "us");
await cluster.requireAdmin(purger, "DELETE", "/databases/shop?purge=true");
for (let index = 0; index < 20; ++index)
  await cluster.requireSql(owner, "neighbor", "INSERT INTO item VALUES (1)");
const keys = await listMarkedKeys(cluster);
reportVerdict(keys.length > 0, `${keys.length} objects hold the purged rows ${keys}`);
