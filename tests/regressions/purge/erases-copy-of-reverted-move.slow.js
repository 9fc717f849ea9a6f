// A move to eu is reverted during the copying, and the last node of eu is removed. The database is deleted, and its retention
// period ends. A purge must still erase the copy in eu. CONTROL=1 purges within the retention period.
// Bug id: ops-141.
import { IS_CONTROL, reportVerdict, sleep, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { INSERT_MARKED_ROW, createItemDatabase, listMarkedKeys } from "../support/purge_support.js";

const cluster = await ManualCluster.start({
  regions: ["us", "eu"],
  settings: {
    retention_period: "5s",
    collection_grace_period: "5s",
    collection_step_interval: "10ms",
    collection_pass_interval: "1s",
  },
});
const usNode = await cluster.addNode("us-1", "us");
const euNode = await cluster.addNode("eu-1", "eu", { usesProxy: true });
await createItemDatabase(cluster, usNode, "shop");
await cluster.requireSql(usNode, "shop", INSERT_MARKED_ROW);
const id = (await cluster.requireAdmin(usNode, "GET", "/databases/shop")).token.slice(0, 32);
// The round trip between the regions is 150 ms.
euNode.proxy.intercept = ({ url }) => (url.startsWith("/bucket-us") ? sleep(150, "pass") : "pass");
await cluster.requireAdmin(usNode, "PATCH", "/databases/shop", { primary_region: "eu" });
await waitUntil(
  async () => (await cluster.listKeys("eu", /\/layers\//)).length > 0,
  120000,
  "eu has a layer",
);
await cluster.requireAdmin(usNode, "PATCH", "/databases/shop", { primary_region: "us" });
await waitUntil(
  async () => (await cluster.requireAdmin(usNode, "GET", "/databases/shop")).data_region === "us",
  60000,
  "data_region is us",
);
await cluster.stopNode(euNode);
await cluster.requireAdmin(usNode, "DELETE", "/databases/shop");
if (!IS_CONTROL)
  await waitUntil(
    async () => (await cluster.listKeys("us", /\/databases\//)).length === 0,
    90000,
    "the database is collected",
  );
const statuses = [];
for (const body of [{}, { id }])
  statuses.push((await cluster.sendAdmin(usNode, "POST", "/databases/shop/purge", body)).status);
const markedKeys = await listMarkedKeys(cluster, "eu");
reportVerdict(
  markedKeys.length > 0,
  `the purges by name and by id got ${statuses}; objects in eu with the row: [${markedKeys}]`,
);
