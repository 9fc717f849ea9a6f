// A delayed location hint of release 0.2.0 replaces a fork's lost manifest. A current node then purges the fork's source.
// Restoring the manifest must restore the fork. CONTROL=1 discards the delayed PUT.
// Bug id: ops-123.
import fs from "node:fs";
import {
  IS_CONTROL,
  PREVIOUS_WAKEDB,
  WAKEDB,
  reportVerdict,
  waitUntil,
} from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { createItemDatabase, delayFirstPuts } from "../support/purge_support.js";

const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const usNode = await cluster.addNode("us-1", "us", { binary: PREVIOUS_WAKEDB });
const euNode = await cluster.addNode("eu-1", "eu", { binary: PREVIOUS_WAKEDB, usesProxy: true });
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
await cluster.requireSql(usNode, "shop", "INSERT INTO item VALUES (randomblob(500000))");
await cluster.requireAdmin(usNode, "PUT", "/databases/fork", { fork_from: { database: "shop" } });
await cluster.stopNode(usNode);
fs.rmSync(`${cluster.directory}/data-${usNode.port}`, { recursive: true });

const [manifestKey] = await cluster.listKeys("us", /manifests\/fork$/);
const manifestUrl = cluster.buildObjectUrl("us", manifestKey);
const manifestBytes = await (await fetch(manifestUrl)).arrayBuffer();
await fetch(manifestUrl, { method: "DELETE" });
if (!IS_CONTROL) await deliverPuts();
euNode.proxy.intercept = () => "pass";
for (const node of cluster.nodes) await cluster.startNode(Object.assign(node, { binary: WAKEDB }));
const firstRead = await cluster.runSql(usNode, "fork", "SELECT 1");
await cluster.requireAdmin(usNode, "DELETE", "/databases/shop?purge=true");
await fetch(manifestUrl, { method: "PUT", body: manifestBytes });
const read = await cluster.runSql(usNode, "fork", "SELECT length(hex(value)) FROM item");
reportVerdict(
  read.status !== 200 || read.errors.some(Boolean),
  `a read got ${firstRead.status}, and after the restoration ${read.status} ${read.text.slice(0, 150)}`,
);
