// After a destroyed bucket is replaced as in docs/operations.md, its database cannot be purged, so it stays listed and
// its name cannot be reused. CONTROL=1 keeps the bucket.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { createItemDatabase } from "../support/purge_support.js";

const cluster = await ManualCluster.start({
  regions: ["us", "eu", "replacement"],
  settings: { region_store: ["us=s3://bucket-us", "eu=s3://bucket-eu"] },
});
const node = await cluster.addNode("us-1", "us");
const lostNode = await cluster.addNode("eu-1", "eu");
await createItemDatabase(cluster, lostNode, "shop");
await cluster.stopNode(lostNode);
await cluster.stopNode(node);
if (!IS_CONTROL) {
  cluster.settings.region_store = ["us=s3://bucket-us", "eu=s3://bucket-replacement"];
  await fetch(cluster.buildObjectUrl("us", "cluster/identity/regions/eu"), { method: "DELETE" });
}
await cluster.startNode(node);
await cluster.addNode("eu-2", "eu");

const purge = await cluster.sendAdmin(node, "DELETE", "/databases/shop?purge=true");
const { databases } = await cluster.requireAdmin(node, "GET", "/databases");
const creation = await cluster.sendAdmin(node, "PUT", "/databases/shop", {});
reportVerdict(
  purge.status !== 200 || databases.length > 0 || creation.status >= 300,
  `the purge got ${purge.status}, ${databases.length} databases are listed, and the creation got ${creation.status}`,
);
