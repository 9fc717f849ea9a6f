// A fork's pin is lost, and its source is purged before the collector or `verify` visits the fork. CONTROL=1 verifies the fork first.
// Bug id: ops-53.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { createItemDatabase } from "../support/purge_support.js";

const cluster = await ManualCluster.start({ settings: { collection_step_interval: "10m" } });
const node = await cluster.addNode("us-1", "us");
await createItemDatabase(cluster, node, "source");
await cluster.requireAdmin(node, "PUT", "/databases/copy", { fork_from: { database: "source" } });
const [pinKey] = await cluster.listKeys("us", /\/pins\/\w+\/\d+\//);
await fetch(cluster.buildObjectUrl("us", pinKey), { method: "DELETE" });
if (IS_CONTROL) await cluster.sendAdmin(node, "POST", "/databases/copy/verify");
const purge = await cluster.sendAdmin(node, "DELETE", "/databases/source?purge=true");
await cluster.requireAdmin(node, "POST", "/databases/copy/sleep", { drop_cache: true });
const read = await cluster.runSql(node, "copy", "SELECT * FROM item");
const layerKeys = await cluster.listKeys("us", /\/layers\//);
reportVerdict(
  layerKeys.length === 0,
  `purge ${purge.status}, ${layerKeys.length} layers remain, the fork's read got ${read.status}`,
);
