// Release 0.2.0 creates a fork, so its pin has no copy.
// The pin is lost, and the source is purged before the collector or `verify` visits the fork. CONTROL=1 verifies the fork first.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { loadFixture } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { createItemDatabase } from "../support/purge_support.js";

const cluster = await ManualCluster.start({ settings: { collection_step_interval: "10m" } });
await loadFixture(cluster, "previous-release-fork-loses-pin", async (node) => {
  await createItemDatabase(cluster, node, "source");
  await cluster.requireAdmin(node, "PUT", "/databases/copy", { fork_from: { database: "source" } });
});
const node = await cluster.addNode("a", "us");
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
