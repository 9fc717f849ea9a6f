// A purge fails if the database's record is damaged. CONTROL=1 omits the damage.
// Bug id: ops-41.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { createItemDatabase, damageObject } from "../support/purge_support.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("us-1", "us");
await createItemDatabase(cluster, node, "shop");
await cluster.requireAdmin(node, "POST", "/databases/shop/sleep", {});
if (!IS_CONTROL) await damageObject(cluster, /\/databases\//);
const purge = await cluster.sendAdmin(node, "DELETE", "/databases/shop?purge=true");
const keys = await cluster.listKeys("us", /\/layers\//);
reportVerdict(
  purge.status !== 200 || keys.length > 0,
  `${keys.length} layers remain after ${purge.status} ${purge.text}`,
);
