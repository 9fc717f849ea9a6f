// Under 0.2.0, a region without databases shares the default bucket, is retired, and returns with its own bucket.
// After the upgrade, every purge of a damaged manifest fails.
// CONTROL=1 keeps the region in the default bucket.
// Bug id: ops-46.
import {
  IS_CONTROL,
  PREVIOUS_WAKEDB,
  WAKEDB,
  reportVerdict,
  sendRequest,
  sleep,
} from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { createItemDatabase } from "../support/purge_support.js";
const cluster = await ManualCluster.start({
  regions: ["us", "eu"],
  settings: { region_store: [] },
});
const node = await cluster.addNode("us-1", "us", { binary: PREVIOUS_WAKEDB }),
  euNode = await cluster.addNode("eu-1", "eu", { binary: PREVIOUS_WAKEDB });
await createItemDatabase(cluster, node, "neighbor");
await cluster.stopNode(euNode, "SIGTERM");
if (!IS_CONTROL) {
  for (const key of await cluster.listKeys("us", /^nodes\/eu\//))
    await sendRequest(cluster.buildObjectUrl("us", key), { method: "DELETE" });
  cluster.settings.region_store = ["eu=s3://bucket-eu"];
}
await cluster.stopNode(node);
await cluster.startNode(node);
await cluster.startNode(euNode);
for (const upgradedNode of [node, euNode]) {
  await cluster.stopNode(upgradedNode);
  await cluster.startNode(Object.assign(upgradedNode, { binary: WAKEDB }));
}
await cluster.requireSql(euNode, "neighbor", "INSERT INTO item VALUES (1)");
await createItemDatabase(cluster, euNode, "european");
await createItemDatabase(cluster, node, "shop");
const [key] = await cluster.listKeys("us", /manifests?\/shop$/);
await sendRequest(cluster.buildObjectUrl("us", key), { method: "PUT", body: Buffer.alloc(1) });
const purges = [];
while (purges.length < 4 && purges.at(-1)?.status !== 200) {
  purges.push(await cluster.sendAdmin(node, "DELETE", "/databases/shop?purge=true"));
  await sleep(1000);
}
reportVerdict(
  purges.at(-1).status !== 200,
  `the purges got ${purges.map(({ status }) => status)} ${purges.at(-1).text}`,
);
