// A database has moved, but its data has not. Its manifest is damaged.
// The purge succeeds, and leaves the rows in the log of its primary region. CONTROL=1 omits the damage.
// Bug id: ops-45.
import { IS_CONTROL, reportVerdict, sendRequest, waitUntil } from "../support/harness.js";
import { ManualCluster, refuseRelocations } from "../support/ops_cluster.js";
import {
  createItemDatabase,
  insertMarkedRowsIntoLog,
  listMarkedKeys,
} from "../support/purge_support.js";

const cluster = await ManualCluster.start({
  regions: ["us", "eu"],
});
const usNode = await cluster.addNode("us-1", "us");
const euNode = await cluster.addNode("eu-1", "eu", { usesProxy: true });
euNode.proxy.intercept = refuseRelocations;
await waitUntil(
  async () => (await cluster.requireAdmin(usNode, "GET", "/nodes")).nodes.length === 2,
  30000,
  "node us-1 has discovered eu-1",
);
await createItemDatabase(cluster, usNode, "shop");
await cluster.requireAdmin(usNode, "PATCH", "/databases/shop", { primary_region: "eu" });
await insertMarkedRowsIntoLog(cluster, euNode, "shop");
await cluster.requireAdmin(euNode, "POST", "/databases/shop/sleep", {});
const [key] = await cluster.listKeys("us", /manifests?\/shop$/);
if (!IS_CONTROL)
  await sendRequest(cluster.buildObjectUrl("us", key), { method: "PUT", body: Buffer.alloc(1) });
if ((await listMarkedKeys(cluster, "eu")).length === 0)
  throw new Error("no object has the marker before the purge");
await cluster.requireAdmin(usNode, "DELETE", "/databases/shop?purge=true");
const keys = await listMarkedKeys(cluster, "eu");
reportVerdict(keys.length > 0, `${keys.length} objects hold the purged rows ${keys.slice(0, 1)}`);
