// The PUT of a location hint to eu gets 503, but arrives after the database has relocated there and its manifest is lost.
// Queries must not get 404, and the name must not be reusable. CONTROL=1 discards the delayed PUT.
// Bug id: ops-55.
import { buffer } from "node:stream/consumers";
import { IS_CONTROL, reportVerdict, sendRequest, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { createItemDatabase } from "../support/purge_support.js";

const cluster = await ManualCluster.start({ regions: ["us", "eu", "ap"] });
const apNode = await cluster.addNode("ap-1", "ap", { usesProxy: true });
const euNode = await cluster.addNode("eu-1", "eu");
let delayedPut;
apNode.proxy.intercept = async (request) => {
  const { method, url, headers } = request;
  if (delayedPut || method !== "PUT" || !/bucket-eu.*manifests\/shop$/.test(url)) return "pass";
  delayedPut = { method, url, headers, body: await buffer(request) };
  return 503;
};
await createItemDatabase(cluster, apNode, "shop");
await waitUntil(() => delayedPut, 30000, "the creator sends the location hint");
const [entryKey] = await cluster.listKeys("us", /catalog\/shop$/);
const readCatalogEntry = async () =>
  (await sendRequest(cluster.buildObjectUrl("us", entryKey))).text;
const initialEntry = await readCatalogEntry();
await cluster.requireAdmin(euNode, "PATCH", "/databases/shop", { primary_region: "eu" });
await waitUntil(
  async () => {
    const entry = await readCatalogEntry();
    return entry !== initialEntry && entry.includes("eu");
  },
  60000,
  "the catalog entry points to eu",
);
await cluster.requireSql(euNode, "shop", "SELECT * FROM item");
for (const node of [apNode, euNode]) await cluster.stopNode(node);

const { url: manifestPath, ...putOptions } = delayedPut;
await sendRequest(cluster.storeUrl + manifestPath, { method: "DELETE" });
if (!IS_CONTROL) await sendRequest(cluster.storeUrl + manifestPath, putOptions);
await cluster.startNode(euNode);
const read = await cluster.runSql(euNode, "shop", "SELECT * FROM item");
const creation = await cluster.sendAdmin(euNode, "PUT", "/databases/shop", {});
reportVerdict(
  [read, creation].some(({ text }) => !text.includes("CORRUPT")),
  `the read got ${read.status} ${read.text.trim()}; the creation got ${creation.status}`,
);
