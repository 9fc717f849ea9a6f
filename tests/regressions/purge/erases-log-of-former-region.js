// A database is written in another region, and moves back before its relocation begins. A purge leaves the rows in that region's log.
// CONTROL=1 omits the move back.
// Bug id: ops-40.
import { IS_CONTROL, reportVerdict, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import {
  createItemDatabase,
  insertMarkedRowsIntoLog,
  listMarkedKeys,
} from "../support/purge_support.js";

const cluster = await ManualCluster.start({
  regions: ["us", "eu"],
  settings: { segment_delete_delay: "10m" },
});
const usNode = await cluster.addNode("us-1", "us");
const euNode = await cluster.addNode("eu-1", "eu", { usesProxy: true });
euNode.proxy.intercept = ({ method, url }) =>
  method === "PUT" && url.includes("/relocated/") ? 403 : "pass";
await waitUntil(
  async () => (await cluster.requireAdmin(usNode, "GET", "/nodes")).nodes.length === 2,
  30000,
  "node us-1 has discovered eu-1",
);
await createItemDatabase(cluster, usNode, "shop");
await cluster.requireAdmin(usNode, "PATCH", "/databases/shop", { primary_region: "eu" });
await insertMarkedRowsIntoLog(cluster, euNode, "shop");
if (!IS_CONTROL)
  await cluster.requireAdmin(euNode, "PATCH", "/databases/shop", { primary_region: "us" });
if ((await listMarkedKeys(cluster, "eu")).length === 0)
  throw new Error("no object has the marker before the purge");
await cluster.requireAdmin(euNode, "DELETE", "/databases/shop?purge=true");
const keys = await listMarkedKeys(cluster, "eu");
reportVerdict(keys.length > 0, `${keys.length} objects hold the purged rows`);
