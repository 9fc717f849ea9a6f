// A delayed location hint of release 0.2.0 replaces a fork's lost manifest. A current node then purges the fork's source.
// Restoring the manifest must restore the fork.
// Bug id: ops-123.
import { reportVerdict, waitUntil } from "../support/harness.js";
import { loadFixture } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { createItemDatabase, delayFirstPuts } from "../support/purge_support.js";

const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const findManifestUrl = async () =>
  cluster.buildObjectUrl("us", (await cluster.listKeys("us", /manifests\/fork$/))[0]);
const manifestBase64 = await loadFixture(
  cluster,
  "purge-spares-fork-behind-old-hint",
  async (usNode) => {
    const euNode = await cluster.addNode("eu-1", "eu", { binary: usNode.binary, usesProxy: true });
    const isHint = ({ url }) => /bucket-us.*manifests\/fork$/.test(url);
    const { listUrls, deliverPuts } = delayFirstPuts(cluster, euNode, isHint);
    const delayPut = euNode.proxy.intercept;
    euNode.proxy.intercept = (request) =>
      isHint(request) && listUrls().length > 0 ? 503 : delayPut(request);
    await createItemDatabase(cluster, euNode, "fork");
    await waitUntil(() => listUrls().length > 0, 30000, "eu-1 sends the location hint");
    await cluster.stopNode(euNode);
    await cluster.startNode(euNode);
    await cluster.requireAdmin(euNode, "DELETE", "/databases/fork");
    await cluster.stopNode(euNode);
    await createItemDatabase(cluster, usNode, "shop");
    await cluster.requireSql(usNode, "shop", "INSERT INTO item VALUES (zeroblob(500000))");
    await cluster.requireAdmin(usNode, "PUT", "/databases/fork", {
      fork_from: { database: "shop" },
    });
    await cluster.stopNode(usNode);

    const manifestUrl = await findManifestUrl();
    const manifestBytes = Buffer.from(await (await fetch(manifestUrl)).arrayBuffer());
    await fetch(manifestUrl, { method: "DELETE" });
    await deliverPuts();
    return manifestBytes.toString("base64");
  },
);
// A wake pack could hold all pages of the fork.
for (const key of await cluster.listKeys("us", /packs\//))
  await fetch(cluster.buildObjectUrl("us", key), { method: "DELETE" });
const usNode = await cluster.addNode("a", "us");
await cluster.addNode("eu-1", "eu");
const firstRead = await cluster.runSql(usNode, "fork", "SELECT 1");
await cluster.requireAdmin(usNode, "DELETE", "/databases/shop?purge=true");
await fetch(await findManifestUrl(), {
  method: "PUT",
  body: Buffer.from(manifestBase64, "base64"),
});
const read = await cluster.runSql(usNode, "fork", "SELECT length(hex(value)) FROM item");
reportVerdict(
  read.status !== 200 || read.errors.some(Boolean),
  `a read got ${firstRead.status}, and after the restoration ${read.status} ${read.text.slice(0, 150)}`,
);
