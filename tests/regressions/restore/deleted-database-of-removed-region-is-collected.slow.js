// The operator removes a region's last node as docs/operations.md says. A moved database is later deleted, and its retention period ends.
// A purge must still erase its copy in the old bucket. CONTROL=1 purges within the retention period.
// Bug id: ops-111.
import { IS_CONTROL, reportVerdict, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({
  regions: ["us", "eu"],
  settings: {
    retention_period: "5s",
    collection_grace_period: "5s",
    collection_step_interval: "10ms",
    collection_pass_interval: "1s",
  },
});
const node = await cluster.addNode("us-1", "us");
const removedNode = await cluster.addNode("eu-1", "eu");
await cluster.requireAdmin(removedNode, "PUT", "/databases/shop", {});
await cluster.requireSql(
  removedNode,
  "shop",
  "CREATE TABLE customers AS SELECT randomblob(100000) AS body",
);
await cluster.requireAdmin(node, "PATCH", "/databases/shop", { primary_region: "us" });
await waitUntil(
  async () => (await cluster.requireAdmin(node, "GET", "/databases/shop")).data_region === "us",
  60000,
  "data_region is us",
);
await cluster.stopNode(removedNode);
await cluster.requireAdmin(node, "DELETE", "/databases/shop");
if (!IS_CONTROL)
  await waitUntil(
    async () => (await cluster.listKeys("us", /\/retired\//)).length > 0,
    90000,
    "the database is collected",
  );
const purge = await cluster.sendAdmin(node, "POST", "/databases/shop/purge", {});
const keys = await cluster.listKeys("eu", /\/layers\//);
reportVerdict(
  keys.length > 0,
  `the purge got ${purge.status} ${purge.text}, and the old bucket has ${keys.length} layers`,
);
