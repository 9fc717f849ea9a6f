// A deleted database's name is reused in another region, and the location hint in the first bucket is lost.
// Release 0.2.0 has replaced it with revision 1. The deleted database must still be collected.
// Bug id: ops-81.
import { getReleasePath, reportVerdict, waitUntil } from "../support/harness.js";
import { pollUntil } from "../support/known_support.js";
import { loadFixture } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { createItemDatabase } from "../support/purge_support.js";

const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const listHintKeys = () => cluster.listKeys("us", /manifests\/shop$/);
const settings = { max_format_level: 2 };
const id = await loadFixture(
  cluster,
  "old-replacement-keeps-collection",
  async (usNode) => {
    const euNode = await cluster.addNode("eu-1", "eu", { binary: usNode.binary, settings });
    const { id } = await cluster.requireAdmin(usNode, "PUT", "/databases/shop", {});
    await cluster.requireSql(usNode, "shop", "CREATE TABLE item (value)");
    await cluster.requireAdmin(usNode, "DELETE", "/databases/shop");
    await createItemDatabase(cluster, euNode, "shop");
    await cluster.stopNode(usNode);
    await fetch(cluster.buildObjectUrl("us", (await listHintKeys())[0]), { method: "DELETE" });
    await cluster.startNode(Object.assign(usNode, { binary: getReleasePath("0.2.0") }));
    await cluster.requireSql(usNode, "shop", "SELECT * FROM item");
    await waitUntil(async () => (await listHintKeys()).length > 0, 30000, "the hint is replaced");
    return id;
  },
  { release: "0.3.0", settings },
);
const countLayers = async () => (await cluster.listKeys("us", new RegExp(`layers/${id}`))).length;
if ((await countLayers()) === 0)
  throw new Error("the fixture has no layer of the deleted database");
await cluster.addNode("eu-1", "eu");
await cluster.addNode("a", "us", {
  settings: {
    retention_period: "1s",
    collection_grace_period: "1s",
    creation_timeout: "2s",
    collection_step_interval: "10ms",
    collection_pass_interval: "500ms",
  },
});
const isCollected = await pollUntil(async () => (await countLayers()) === 0, 25000);
reportVerdict(!isCollected, `${await countLayers()} layers of the deleted database remain`);
