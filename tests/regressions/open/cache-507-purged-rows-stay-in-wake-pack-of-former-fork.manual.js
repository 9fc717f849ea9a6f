// A fork copies its source's wake pack. If the fork replaces all inherited layers by itself, a purge of the source does
// not visit it, and a fork that is on its node's disk never rewrites that pack. CONTROL=1 runs without a disk cache.
import { addCachingNode } from "../support/cache_support.js";
import { IS_CONTROL, reportVerdict, sleep, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import {
  createItemDatabase,
  INSERT_MARKED_ROW,
  listMarkedKeys,
  waitForPurge,
} from "../support/purge_support.js";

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
const sleepDatabase = (name, body = {}) =>
  cluster.requireAdmin(node, "POST", `/databases/${name}/sleep`, body);
const READ_ITEMS = "SELECT count(*), sum(length(hex(value))) FROM item";

await createItemDatabase(cluster, node, "source");
await cluster.requireSql(node, "source", Array(10).fill(INSERT_MARKED_ROW));
await cluster.requireSql(node, "source", [
  "CREATE TABLE archive (value)",
  "INSERT INTO archive SELECT randomblob(3000) FROM generate_series(1, 1000)",
]);
// As on a node that has not cached it, the next sleep stores the rows that were read in a wake pack.
await sleepDatabase("source", { drop_cache: true });
await cluster.requireSql(node, "source", READ_ITEMS);
await sleepDatabase("source");
if (!(await listMarkedKeys(cluster)).some((key) => key.endsWith("/packs/source")))
  throw new Error("the source's wake pack lacks the rows");
await cluster.requireAdmin(node, "PUT", "/databases/fork", { fork_from: { database: "source" } });

// The fork replaces the source's rows with 12 MB of its own.
await cluster.requireSql(node, "fork", [
  "DELETE FROM item",
  "DROP TABLE archive",
  "INSERT INTO item SELECT randomblob(3000) FROM generate_series(1, 3000)",
  "VACUUM",
]);
await sleep(1000);
for (let index = 0; index < 3; index++) {
  await cluster.requireSql(node, "fork", ["SELECT length(value) FROM item WHERE rowid = 7"]);
  await sleepDatabase("fork");
}
await waitUntil(
  async () => (await cluster.listKeys("us", /\/pins\//)).length === 0,
  60000,
  "the fork has released its pin",
);

await waitForPurge(
  cluster,
  node,
  await cluster.requireAdmin(node, "DELETE", "/databases/source?purge=true"),
);
await sleep(10000);
const keys = await listMarkedKeys(cluster);
reportVerdict(
  keys.length > 0,
  `10 s after the purge has succeeded, the source's rows are in [${keys}]`,
);
