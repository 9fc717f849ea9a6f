// A database has moved, but its relocation is stalled. A node crashes during its purge, and the name is reused.
// The repeated purge succeeds, and leaves the rows in the log of the primary region. CONTROL=1 does not reuse the name.
// Bug id: ops-45.
import { IS_CONTROL, reportVerdict, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import {
  createItemDatabase,
  insertMarkedRowsIntoLog,
  listMarkedKeys,
} from "../support/purge_support.js";

const cluster = await ManualCluster.start({
  regions: ["us", "eu"],
});
const usNode = await cluster.addNode("us-1", "us", { usesProxy: true });
const euNode = await cluster.addNode("eu-1", "eu", { usesProxy: true });
const deleter = await cluster.addNode("us-2", "us", { usesProxy: true });
for (const { proxy } of [usNode, euNode, deleter]) {
  proxy.intercept = ({ method, url }) =>
    method === "PUT" && url.includes("/relocated/") ? new Promise(() => {}) : "pass";
}
// The unflushed commit of an active neighbor keeps the stream from being trimmed.
await createItemDatabase(cluster, euNode, "neighbor");
setInterval(() => cluster.runSql(euNode, "neighbor", "INSERT INTO item VALUES (1)"), 1000);
await createItemDatabase(cluster, usNode, "shop");
await cluster.requireAdmin(usNode, "PATCH", "/databases/shop", { primary_region: "eu" });
await insertMarkedRowsIntoLog(cluster, euNode, "shop");

let isCrashPointReached = false;
deleter.proxy.intercept = ({ url }) => {
  isCrashPointReached ||= url.includes("former-regions");
  return isCrashPointReached ? new Promise(() => {}) : "pass";
};
const firstRequest = cluster.sendAdmin(deleter, "DELETE", "/databases/shop?purge=true");
await waitUntil(() => isCrashPointReached, 30000, "the purge lists the former regions");
await cluster.stopNode(deleter, "SIGKILL");
await firstRequest;
if (!IS_CONTROL) await cluster.requireAdmin(usNode, "PUT", "/databases/shop", {});
if ((await listMarkedKeys(cluster, "eu")).length === 0)
  throw new Error("no object has the marker before the purge");
await cluster.requireAdmin(usNode, "POST", "/databases/shop/purge", {});
const keys = await listMarkedKeys(cluster, "eu");
reportVerdict(keys.length > 0, `${keys.length} objects hold the purged rows ${keys.slice(0, 1)}`);
