// A node crashes during an import, which is then repeated. A purge of the name leaves the layers of the first attempt.
// CONTROL=1 crashes the node before it stores a layer.
// Bug id: ops-33.
import { IS_CONTROL, reportVerdict, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { createItemDatabase, INSERT_MARKED_ROW, listMarkedKeys } from "../support/purge_support.js";

const cluster = await ManualCluster.start();
const survivor = await cluster.addNode("us-1", "us");
await createItemDatabase(cluster, survivor, "source");
await cluster.requireSql(survivor, "source", Array(10).fill(INSERT_MARKED_ROW));
const response = await fetch(`${survivor.url}/admin/v1/databases/source/export`);
const file = Buffer.from(await response.arrayBuffer());
await cluster.requireAdmin(survivor, "DELETE", "/databases/source?purge=true");

const importer = await cluster.addNode("us-2", "us", { usesProxy: true });
const crashPattern = IS_CONTROL ? /\/layers\// : /\/catalog\/shop/;
let isCrashPointReached = false;
importer.proxy.intercept = (request) => {
  isCrashPointReached ||= request.method === "PUT" && crashPattern.test(request.url);
  return isCrashPointReached ? new Promise(() => {}) : "pass";
};
const firstImport = cluster.sendAdmin(importer, "POST", "/databases/shop/import", file);
await waitUntil(() => isCrashPointReached, 30000, `a PUT matches ${crashPattern}`);
await cluster.stopNode(importer, "SIGKILL");
await firstImport;

await cluster.requireAdmin(survivor, "POST", "/databases/shop/import", file);
await cluster.requireAdmin(survivor, "DELETE", "/databases/shop?purge=true");
const keys = await listMarkedKeys(cluster);
reportVerdict(keys.length > 0, `${keys.length} objects hold the purged rows ${keys}`);
