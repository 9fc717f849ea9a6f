// A table is dropped and the database vacuumed before a fork. Its rows outlive the source's purge and the retention period.
// CONTROL=1 copies the database by export and import instead.
// Bug id: ops-110.
import crypto from "node:crypto";
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { waitForPurge } from "../support/purge_support.js";

const cluster = await ManualCluster.start({
  settings: {
    retention_period: "1s",
    collection_grace_period: "1s",
    collection_step_interval: "10ms",
    collection_pass_interval: "1s",
  },
});
const node = await cluster.addNode("us-1", "us");
// Random bytes are stored literally by the compressor.
const marker = crypto.randomBytes(3000);
await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
await cluster.requireSql(node, "shop", [
  "CREATE TABLE customers (body)",
  `INSERT INTO customers VALUES (x'${marker.toString("hex")}')`,
  "CREATE TABLE products AS SELECT randomblob(6000000) AS body",
]);
for (let round = 0; round < 2; ++round) {
  await cluster.requireSql(node, "shop", "SELECT hex(body) FROM customers");
  await cluster.requireAdmin(node, "POST", "/databases/shop/sleep", {});
}
await cluster.requireSql(node, "shop", ["DROP TABLE customers", "VACUUM"]);
if (IS_CONTROL) {
  const file = Buffer.from(
    await (await fetch(`${node.url}/admin/v1/databases/shop/export`)).arrayBuffer(),
  );
  await cluster.requireAdmin(node, "POST", "/databases/clean/import", file);
} else {
  await cluster.requireAdmin(node, "PUT", "/databases/clean", { fork_from: { database: "shop" } });
}
const report = await cluster.requireAdmin(node, "DELETE", "/databases/shop?purge=true");
await waitForPurge(cluster, node, report);
await cluster.requireAdmin(node, "POST", "/databases/clean/verify");
const matchingKeys = [];
for (const key of await cluster.listKeys("us")) {
  const bytes = Buffer.from(await (await fetch(cluster.buildObjectUrl("us", key))).arrayBuffer());
  if (bytes.includes(marker.subarray(1000, 1032))) matchingKeys.push(key);
}
reportVerdict(
  matchingKeys.length > 0,
  `${matchingKeys.length} objects hold the deleted row after the purge ${matchingKeys}`,
);
