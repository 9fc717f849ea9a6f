// A node crashes during a fork in us, and the fork's name is then created in eu. Its location hint in us is damaged, and a query
// repairs it. A purge of the source must still erase its rows. CONTROL=1 omits the damage.
// Bug id: ops-122.
import { IS_CONTROL, reportVerdict, sendRequest, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import {
  INSERT_MARKED_ROW,
  createItemDatabase,
  damageObject,
  listMarkedKeys,
} from "../support/purge_support.js";

const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const usNode = await cluster.addNode("us-1", "us", { usesProxy: true });
const euNode = await cluster.addNode("eu-1", "eu");
await createItemDatabase(cluster, usNode, "shop");
await cluster.requireSql(usNode, "shop", INSERT_MARKED_ROW);
await cluster.requireAdmin(usNode, "POST", "/databases/shop/sleep", {});
usNode.proxy.intercept = async ({ method, url }) => {
  if (method !== "PUT" || !url.endsWith("/catalog/fork")) return "pass";
  await cluster.stopNode(usNode, "SIGKILL");
  return "reset";
};
await cluster.sendAdmin(usNode, "PUT", "/databases/fork", { fork_from: { database: "shop" } });
await usNode.process.exited;
usNode.proxy.intercept = () => "pass";
await cluster.startNode(usNode);
const [tombstoneKey] = await cluster.listKeys("us", /manifests\/fork$/);
const readTombstone = async () =>
  (await sendRequest(cluster.buildObjectUrl("us", tombstoneKey))).text;
const initialTombstone = await readTombstone();
await createItemDatabase(cluster, euNode, "fork");
await waitUntil(async () => (await readTombstone()) !== initialTombstone, 30000, "us has the hint");
if (!IS_CONTROL) await damageObject(cluster, /manifests\/fork$/);
await cluster.requireSql(usNode, "fork", "SELECT * FROM item");
const purge = await cluster.sendAdmin(usNode, "DELETE", "/databases/shop?purge=true");
const markedKeys = await listMarkedKeys(cluster);
reportVerdict(
  markedKeys.length > 0,
  `the purge got ${purge.status} ${purge.text.trim()}; objects with its row: [${markedKeys}]`,
);
