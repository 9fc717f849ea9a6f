// Release 0.2.0 has purged a fork that 0.3.0 created, and left the pin's copy. The source's purge then succeeded without erasing
// the layers, so this release's collector must erase them.
// Bug id: ops-90.
import { getReleasePath, reportVerdict } from "../support/harness.js";
import { pollUntil } from "../support/known_support.js";
import { loadFixture } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { INSERT_MARKED_ROW, createItemDatabase, listMarkedKeys } from "../support/purge_support.js";

const cluster = await ManualCluster.start({
  settings: {
    collection_grace_period: "1s",
    collection_step_interval: "10ms",
    collection_pass_interval: "200ms",
  },
});
await loadFixture(
  cluster,
  "collector-finishes-old-purge",
  async (node) => {
    await createItemDatabase(cluster, node, "source");
    await cluster.requireSql(node, "source", INSERT_MARKED_ROW);
    await cluster.requireAdmin(node, "POST", "/databases/source/sleep", {});
    await cluster.requireAdmin(node, "PUT", "/databases/fork", {
      fork_from: { database: "source" },
    });
    await cluster.stopNode(node);
    await cluster.startNode(Object.assign(node, { binary: getReleasePath("0.2.0") }));
    for (const name of ["fork", "source"])
      await cluster.requireAdmin(node, "DELETE", `/databases/${name}?purge=true`);
  },
  { release: "0.3.0", settings: { max_format_level: 2 } },
);
const listMarkedLayers = async () =>
  (await listMarkedKeys(cluster)).filter((key) => key.includes("/layers/"));
if ((await listMarkedLayers()).length === 0) throw new Error("no layer of the fixture has the row");
await cluster.addNode("a", "us");
await pollUntil(async () => (await listMarkedLayers()).length === 0, 30000);
const layerKeys = await listMarkedLayers();
reportVerdict(layerKeys.length > 0, `layers with the row after both purges: [${layerKeys}]`);
