// Release 0.2.0 purges a fork that this build created, and leaves the pin's copy. The source's purge then succeeds without erasing
// the layers. CONTROL=1 creates the fork with 0.2.0.
import { IS_CONTROL, PREVIOUS_WAKEDB, WAKEDB, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { INSERT_MARKED_ROW, createItemDatabase, listMarkedKeys } from "../support/purge_support.js";

const cluster = await ManualCluster.start({ settings: { max_format_level: 2 } });
const node = await cluster.addNode("us-1", "us", { binary: IS_CONTROL ? PREVIOUS_WAKEDB : WAKEDB });
await createItemDatabase(cluster, node, "source");
await cluster.requireSql(node, "source", INSERT_MARKED_ROW);
await cluster.requireAdmin(node, "POST", "/databases/source/sleep", {});
await cluster.requireAdmin(node, "PUT", "/databases/fork", { fork_from: { database: "source" } });
await cluster.stopNode(node);
await cluster.startNode(Object.assign(node, { binary: PREVIOUS_WAKEDB }));
for (const name of ["fork", "source"])
  await cluster.requireAdmin(node, "DELETE", `/databases/${name}?purge=true`);
const layerKeys = (await listMarkedKeys(cluster)).filter((key) => key.includes("/layers/"));
reportVerdict(layerKeys.length > 0, `layers with the row after both purges: [${layerKeys}]`);
