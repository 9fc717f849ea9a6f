// A database is deleted during its relocation to eu, and a node crashes while it creates that name in eu. No object is damaged,
// but the collector reports a replaced manifest and never deletes the copied layers. CONTROL=1 omits the creation.
// Bug id: ops-91.
import { IS_CONTROL, reportVerdict, sleep, waitUntil } from "../support/harness.js";
import fs from "node:fs";
import { pollUntil } from "../support/known_support.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { INSERT_MARKED_ROW, createItemDatabase, listMarkedKeys } from "../support/purge_support.js";

const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const usNode = await cluster.addNode("us-1", "us");
const euNode = await cluster.addNode("eu-1", "eu", { usesProxy: true });
const listMarkedLayers = async () =>
  (await listMarkedKeys(cluster, "eu")).filter((key) => key.includes("/layers/"));
await createItemDatabase(cluster, usNode, "shop");
await cluster.requireSql(usNode, "shop", INSERT_MARKED_ROW);
let isCopying = false;
let isDeleted = false;
euNode.proxy.intercept = async ({ method, url }) => {
  if (method !== "PUT" || !/bucket-eu.*\/layers\//.test(url)) return "pass";
  isCopying = true;
  while (!isDeleted) await sleep(5);
  return "pass";
};
await cluster.requireAdmin(euNode, "PATCH", "/databases/shop", { primary_region: "eu" });
await waitUntil(() => isCopying, 30000, "the relocation copies a layer");
await cluster.requireAdmin(usNode, "DELETE", "/databases/shop");
isDeleted = true;
await waitUntil(async () => (await listMarkedLayers()).length > 0, 10000, "eu has the layer");
await sleep(1000);

euNode.proxy.intercept = (() => {
  let isReserved = false;
  return ({ method, url }) => {
    isReserved ||= method === "PUT" && url.endsWith("/catalog/shop");
    if (!isReserved || method !== "PUT" || !/bucket-eu.*manifests\/shop$/.test(url)) return "pass";
    euNode.process.kill("SIGKILL");
    return "reset";
  };
})();
if (!IS_CONTROL)
  await cluster.sendAdmin(euNode, "PUT", "/databases/shop", { primary_region: "eu" });
await cluster.stopNode(euNode, "SIGKILL");
await cluster.stopNode(usNode);
euNode.proxy.intercept = () => "pass";
cluster.settings = {
  retention_period: "1s",
  collection_grace_period: "1s",
  creation_timeout: "2s",
  collection_step_interval: "10ms",
  collection_pass_interval: "500ms",
};
for (const node of [usNode, euNode]) await cluster.startNode(node);
const isCollected = await pollUntil(
  async () => (await listMarkedLayers()).length === 0,
  30000,
  1000,
);
const warnings = fs.readFileSync(euNode.log, "utf8").match(/a tombstone has replaced.*/g) ?? [];
reportVerdict(
  !isCollected,
  `layers with the deleted row: [${await listMarkedLayers()}]; ${warnings.length} warnings ${warnings[0] ?? ""}`,
);
