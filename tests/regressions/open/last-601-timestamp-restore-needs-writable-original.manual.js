// The bucket of the original refuses writes, and its backup has every commit. A restore in another region names a
// timestamp after the last one. CONTROL=1 lets the bucket accept writes.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({
  regions: ["us", "eu", "backup"],
  settings: {
    region_store: ["us=s3://bucket-us", "eu=s3://bucket-eu"],
    backup_store: "s3://bucket-backup",
  },
});
const node = await cluster.addNode("us-1", "us", { usesProxy: true });
const owner = await cluster.addNode("eu-1", "eu", { usesProxy: true });
await cluster.requireAdmin(owner, "PUT", "/databases/shop", { primary_region: "eu" });
await cluster.requireSql(owner, "shop", [
  "CREATE TABLE item (value)",
  "INSERT INTO item VALUES (1)",
]);
await sleep(4000);
const timestamp = new Date().toISOString();
for (const { proxy } of IS_CONTROL ? [] : cluster.nodes)
  proxy.intercept = ({ method, url }) =>
    method === "PUT" && url.startsWith("/bucket-eu") ? 503 : "pass";
await sleep(1000);

const restore = await cluster.sendAdmin(node, "PUT", "/databases/copy", {
  from_backup: { database: "shop", timestamp },
});
reportVerdict(
  restore.status !== 201 && !restore.json.message.includes("a timestamp up to"),
  `the restore got ${restore.status}: ${restore.json.message ?? "no error"}`,
);
