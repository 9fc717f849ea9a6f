// A creation of a used name in eu fails after it has stored its tombstone. The name's next database relocates to eu. Its manifest
// is lost, and a duplicate of the tombstone's PUT arrives. Restoring the manifest must restore the database.
// CONTROL=1 discards the duplicate.
// Bug id: ops-121.
import fs from "node:fs";
import { buffer } from "node:stream/consumers";
import { IS_CONTROL, reportVerdict, sendRequest, waitUntil } from "../support/harness.js";
import { pollUntil } from "../support/known_support.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { createItemDatabase } from "../support/purge_support.js";

const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const usNode = await cluster.addNode("us-1", "us", { usesProxy: true });
const euNode = await cluster.addNode("eu-1", "eu", { usesProxy: true });
const isEuManifest = (url) => /bucket-eu.*manifests\/shop$/.test(url);
usNode.proxy.intercept = ({ method, url }) =>
  method === "PUT" && isEuManifest(url) ? 503 : "pass";
await createItemDatabase(cluster, usNode, "shop");
await cluster.requireAdmin(usNode, "DELETE", "/databases/shop");
await cluster.stopNode(usNode);
usNode.proxy.intercept = () => "pass";
await cluster.startNode(usNode);

let duplicatePut;
euNode.proxy.intercept = async (request) => {
  const { method, url, headers } = request;
  if (method !== "PUT" || !isEuManifest(url)) return "pass";
  duplicatePut ??= { url, method, headers, body: await buffer(request) };
  await cluster.stopNode(euNode, "SIGKILL");
  return "reset";
};
await cluster.sendAdmin(euNode, "PUT", "/databases/shop", {});
const { url: manifestPath, ...putOptions } = duplicatePut;
const manifestUrl = cluster.storeUrl + manifestPath;
await sendRequest(manifestUrl, putOptions);
euNode.proxy.intercept = () => "pass";
await euNode.process.exited;
await cluster.startNode(euNode);

await createItemDatabase(cluster, usNode, "shop");
await cluster.requireSql(usNode, "shop", "INSERT INTO item VALUES (randomblob(500000))");
const [entryKey] = await cluster.listKeys("us", /catalog\/shop$/);
const readCatalogEntry = async () =>
  (await sendRequest(cluster.buildObjectUrl("us", entryKey))).text;
const initialEntry = await readCatalogEntry();
await cluster.requireAdmin(euNode, "PATCH", "/databases/shop", { primary_region: "eu" });
await waitUntil(
  async () => (await readCatalogEntry()) !== initialEntry,
  60000,
  "the database has relocated",
);
for (const node of [usNode, euNode]) await cluster.stopNode(node);
fs.rmSync(`${cluster.directory}/data-${euNode.port}`, { recursive: true });

const manifestBytes = await (await fetch(manifestUrl)).arrayBuffer();
await sendRequest(manifestUrl, { method: "DELETE" });
if (!IS_CONTROL) await sendRequest(manifestUrl, putOptions);
cluster.settings = {
  creation_timeout: "2s",
  collection_step_interval: "10ms",
  collection_pass_interval: "500ms",
};
for (const node of [usNode, euNode]) await cluster.startNode(node);
const countLayers = async () => (await cluster.listKeys("eu", /\/layers\//)).length;
await pollUntil(async () => (await countLayers()) === 0, 20000, 500);
await fetch(manifestUrl, { method: "PUT", body: manifestBytes });
const read = await cluster.runSql(euNode, "shop", "SELECT length(hex(value)) FROM item");
reportVerdict(
  read.status !== 200 || read.errors.some(Boolean),
  `eu has ${await countLayers()} layers; the read got ${read.status} ${read.text.slice(0, 200)}`,
);
