// R9: a successful probe leaves the pending attempt of a layer PUT open, so it stores the layer again after a purge.
// For 35 s the proxy delays layer PUTs by 20 s. It discards those whose connection the node has closed.
// CONTROL=1 answers them with 503.
// Bug id: core-100.
import { IS_CONTROL, reportVerdict, sleep, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { createItemDatabase, INSERT_MARKED_ROW, listMarkedKeys } from "../support/purge_support.js";

const DELAY_MS = 20000;
const cluster = await ManualCluster.start();
const node = await cluster.addNode("us-1", "us", {
  usesProxy: true,
  settings: { idle_timeout: "1s" },
});
await createItemDatabase(cluster, node, "shop");
await cluster.requireSql(node, "shop", INSERT_MARKED_ROW);
let recoveryTime;
node.proxy.intercept = async ({ method, url, socket }) => {
  if (method !== "PUT" || !url.includes("/layers/")) return "pass";
  recoveryTime ??= Date.now() + 35000;
  if (Date.now() > recoveryTime) return "pass";
  if (IS_CONTROL) return 503;
  await sleep(DELAY_MS);
  return socket.destroyed ? "reset" : "pass";
};
const hasMarkedLayer = async () =>
  (await listMarkedKeys(cluster)).some((key) => key.includes("/layers/"));
await waitUntil(async () => (await sleep(500), hasMarkedLayer()), 120000, "the layer is stored");
await cluster.requireAdmin(node, "POST", "/databases/shop/sleep", {});
await cluster.requireAdmin(node, "DELETE", "/databases/shop?purge=true");
const initialCount = (await listMarkedKeys(cluster)).length;
await sleep(Math.max(0, recoveryTime + DELAY_MS + 1000 - Date.now()));
const keys = await listMarkedKeys(cluster);
reportVerdict(
  keys.length > 0,
  `objects with purged rows: ${initialCount} after the purge, ${keys.length} later ${keys}`,
);
