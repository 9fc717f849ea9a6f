// The PUT of a layer reaches the store after the purge of its database, as when its node resumes from a pause.
// It must be gone when the purge is no longer pending. CONTROL=1 delivers it before the purge.
// Bug id: ops-36.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import {
  createItemDatabase,
  delayFirstPuts,
  INSERT_MARKED_ROW,
  listMarkedKeys,
  waitForPurge,
} from "../support/purge_support.js";

const cluster = await ManualCluster.start({ settings: { collection_grace_period: "3s" } });
const node = await cluster.addNode("us-1", "us", { usesProxy: true });
await createItemDatabase(cluster, node, "shop");
await cluster.requireSql(node, "shop", Array(10).fill(INSERT_MARKED_ROW));
const { deliverPuts } = delayFirstPuts(cluster, node, ({ url }) => url.includes("/layers/"));
await cluster.requireAdmin(node, "POST", "/databases/shop/sleep", {});

if (IS_CONTROL) await deliverPuts();
const report = await cluster.requireAdmin(node, "DELETE", "/databases/shop?purge=true");
if (!IS_CONTROL) await deliverPuts();
await waitForPurge(cluster, node, report);
const keys = await listMarkedKeys(cluster);
reportVerdict(keys.length > 0, `${keys.length} objects hold the purged rows ${keys}`);
