// The purge of a damaged manifest fails while the record of another database is damaged. CONTROL=1 damages only the manifest.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { createItemDatabase, damageObject } from "../support/purge_support.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("us-1", "us");
await createItemDatabase(cluster, node, "neighbor");
if (!IS_CONTROL) await damageObject(cluster, /\/databases\//);
await createItemDatabase(cluster, node, "shop");
await damageObject(cluster, /manifests\/shop$/);
const purge = await cluster.sendAdmin(node, "DELETE", "/databases/shop?purge=true");
reportVerdict(purge.status !== 200, `the purge got ${purge.status} ${purge.text}`);
