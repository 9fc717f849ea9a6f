// A name has a restorable database, and a later one that was relocated and completely purged. The relocation record of the later
// one is damaged. A purge by name must still erase the earlier one. CONTROL=1 omits the damage.
// Bug id: ops-140.
import { IS_CONTROL, reportVerdict, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import {
  INSERT_MARKED_ROW,
  createItemDatabase,
  damageObject,
  listMarkedKeys,
} from "../support/purge_support.js";

const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const usNode = await cluster.addNode("us-1", "us");
const euNode = await cluster.addNode("eu-1", "eu");
const getStatus = () => cluster.requireAdmin(usNode, "GET", "/databases/shop");
await createItemDatabase(cluster, usNode, "shop");
await cluster.requireSql(usNode, "shop", INSERT_MARKED_ROW);
await cluster.requireAdmin(usNode, "DELETE", "/databases/shop");
await createItemDatabase(cluster, euNode, "shop");
await cluster.requireAdmin(usNode, "PATCH", "/databases/shop", { primary_region: "us" });
await waitUntil(async () => (await getStatus()).data_region === "us", 60000, "data_region is us");
const databaseId = (await getStatus()).token.slice(0, 32);
await cluster.requireAdmin(usNode, "DELETE", `/databases/shop?purge=true&id=${databaseId}`);
if (!IS_CONTROL) await damageObject(cluster, new RegExp(`relocated/${databaseId}`));
const purge = await cluster.sendAdmin(usNode, "POST", "/databases/shop/purge", {});
const markedKeys = await listMarkedKeys(cluster);
reportVerdict(
  purge.status !== 200 || markedKeys.length > 0,
  `the purge got ${purge.status} ${purge.text}; objects with the row: [${markedKeys}]`,
);
