// A database is created while its node's clock is 1 h ahead, and deleted. Its name is reused in another region, and the location hint
// in the first bucket is damaged. The replacement has a lower revision, so the deleted database is never collected.
// CONTROL=1 uses a correct clock.
// Bug id: ops-81.
import { IS_CONTROL, reportVerdict, sleep, WAKEDB } from "../support/harness.js";
import { buildPreloadLauncher, pollUntil } from "../support/known_support.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { createItemDatabase, damageObject } from "../support/purge_support.js";

const cluster = await ManualCluster.start({
  regions: ["us", "eu"],
});
const binary = IS_CONTROL ? WAKEDB : buildPreloadLauncher({ WALL_CLOCK_OFFSET_MS: 3600000 });
const usNode = await cluster.addNode("us-1", "us", {
  binary,
  usesProxy: true,
  settings: { max_clock_lead: "2h" },
});
const euNode = await cluster.addNode("eu-1", "eu");
async function restartNode(nextBinary) {
  await cluster.stopNode(usNode);
  usNode.binary = nextBinary;
  await cluster.startNode(usNode);
}
const { id } = await cluster.requireAdmin(usNode, "PUT", "/databases/shop", {});
await restartNode(WAKEDB);
await cluster.requireSql(usNode, "shop", "CREATE TABLE item (value)");
await cluster.requireAdmin(usNode, "DELETE", "/databases/shop");
await createItemDatabase(cluster, euNode, "shop");
await sleep(1000);
await damageObject(cluster, /manifests\/shop$/);
await restartNode(WAKEDB);
await cluster.requireSql(usNode, "shop", "SELECT * FROM item");
await sleep(1000);

usNode.settings = {
  retention_period: "1s",
  collection_grace_period: "1s",
  creation_timeout: "2s",
  collection_step_interval: "10ms",
  collection_pass_interval: "500ms",
};
await restartNode(WAKEDB);
let putCount = 0;
usNode.proxy.intercept = ({ method, url }) => {
  if (method === "PUT" && /bucket-us.*manifests\/shop$/.test(url)) ++putCount;
  return "pass";
};
const countLayers = async () => (await cluster.listKeys("us", new RegExp(`layers/${id}`))).length;
const isCollected = await pollUntil(async () => (await countLayers()) === 0, 25000);
reportVerdict(
  !isCollected,
  `${await countLayers()} layers of the deleted database remain; ${putCount} PUTs of its tombstone`,
);
