// Rewrites a database of 10 MB with 15 bulk commits while reads keep it awake, and then waits for 10 times
// the retention and grace periods. CONTROL=1 puts it to sleep after each rewrite.
// Bug id: backup-10.
import { IS_CONTROL, reportVerdict, sleep, startCluster } from "../support/harness.js";
import { listObjects, requireAdmin, requireSql } from "../support/backup_store.js";

const cluster = await startCluster({
  nodeFlags: [
    "--retention-period=2s",
    "--collection-grace-period=1s",
    "--collection-pass-interval=200ms",
    "--collection-step-interval=2ms",
  ],
});
const [node] = cluster.nodes;
await requireAdmin(node, "PUT", "/databases/catalog", {});
await requireSql(node, "catalog", [
  "CREATE TABLE products (content)",
  "WITH RECURSIVE counter(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM counter WHERE n < 2500) INSERT INTO products SELECT randomblob(4000) FROM counter",
]);
for (let index = 0; index < 15; ++index) {
  await requireSql(node, "catalog", "VACUUM");
  if (IS_CONTROL) await requireAdmin(node, "POST", "/databases/catalog/sleep", {});
}
for (let index = 0; index < 30; ++index) {
  await requireSql(node, "catalog", "SELECT count(*) FROM products");
  await sleep(1000);
}
const storedBytes = (await listObjects(cluster))
  .filter((object) => object.key.includes("/layers/"))
  .reduce((sum, layer) => sum + layer.sizeBytes, 0);
const { layer_bytes: liveBytes } = await requireAdmin(node, "GET", "/databases/catalog");
reportVerdict(
  storedBytes > liveBytes + 64 * 2 ** 20,
  `the bucket holds ${storedBytes} bytes of layers, and the database needs ${liveBytes}`,
);
