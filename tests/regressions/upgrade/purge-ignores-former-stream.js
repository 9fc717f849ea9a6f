// Under 0.2.0, a region without databases shares the default bucket, is retired, and returns with its own bucket.
// After the upgrade, every purge of a damaged manifest fails.
// Bug id: ops-46.
import { reportVerdict, sendRequest, sleep } from "../support/harness.js";
import { loadFixture } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { createItemDatabase } from "../support/purge_support.js";
const cluster = await ManualCluster.start({
  regions: ["us", "eu"],
  settings: { region_store: [] },
});
const OWN_BUCKET = ["eu=s3://bucket-eu"];
await loadFixture(cluster, "purge-ignores-former-stream", async (node) => {
  const euNode = await cluster.addNode("eu-1", "eu", { binary: node.binary });
  await createItemDatabase(cluster, node, "neighbor");
  await cluster.stopNode(euNode, "SIGTERM");
  for (const key of await cluster.listKeys("us", /^nodes\/eu\//))
    await sendRequest(cluster.buildObjectUrl("us", key), { method: "DELETE" });
  cluster.settings.region_store = OWN_BUCKET;
  await cluster.stopNode(node);
  await cluster.startNode(node);
  await cluster.startNode(euNode);
});
cluster.settings.region_store = OWN_BUCKET;
const node = await cluster.addNode("a", "us");
const euNode = await cluster.addNode("eu-1", "eu");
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
