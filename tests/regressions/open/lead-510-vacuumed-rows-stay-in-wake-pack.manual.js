// A database's working set pack holds rows. They are deleted, with VACUUM, while the database is on its node's disk.
// CONTROL=1 runs without a disk cache.
import { addCachingNode } from "../support/cache_support.js";
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { createItemDatabase, INSERT_MARKED_ROW, listMarkedKeys } from "../support/purge_support.js";

const cluster = await ManualCluster.start({
  settings: {
    retention_period: "1s",
    collection_grace_period: "1s",
    collection_step_interval: "10ms",
    collection_pass_interval: "200ms",
    collection_stream_pass_interval: "200ms",
    trim_interval: "500ms",
    segment_delete_delay: "500ms",
  },
});
const node = IS_CONTROL
  ? await cluster.addNode("us-1", "us")
  : await addCachingNode(cluster, "us-1", "us");
const sleepDatabase = (body = {}) =>
  cluster.requireAdmin(node, "POST", "/databases/shop/sleep", body);
const READ_ITEMS = "SELECT count(*), sum(length(hex(value))) FROM item";

await createItemDatabase(cluster, node, "shop");
await cluster.requireSql(node, "shop", Array(10).fill(INSERT_MARKED_ROW));
await cluster.requireSql(node, "shop", [
  "CREATE TABLE archive (value)",
  "INSERT INTO archive SELECT randomblob(3000) FROM generate_series(1, 1000)",
]);
// As on a node that has not cached it, the next sleep stores the rows that were read in a wake pack.
await sleepDatabase({ drop_cache: true });
await cluster.requireSql(node, "shop", READ_ITEMS);
await sleepDatabase();
if (!(await listMarkedKeys(cluster)).some((key) => key.endsWith("/packs/shop")))
  throw new Error("the wake pack lacks the rows");

await cluster.requireSql(node, "shop", [
  "DELETE FROM item",
  "INSERT INTO archive SELECT randomblob(3000) FROM generate_series(1, 2000)",
  "VACUUM",
]);
for (let index = 0; index < 20; index++) {
  await sleep(500);
  await cluster.requireSql(node, "shop", [READ_ITEMS, "INSERT INTO item VALUES (1)"]);
  await sleepDatabase();
}
await sleep(20000);
const keys = await listMarkedKeys(cluster);
await cluster.requireAdmin(node, "PUT", "/databases/fork", { fork_from: { database: "shop" } });
await sleep(1000);
console.log("after a fork:", await listMarkedKeys(cluster));
reportVerdict(
  keys.some((key) => key.includes("packs/")),
  `30 retention periods after VACUUM, the deleted rows are in [${keys}]`,
);
