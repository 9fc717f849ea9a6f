// A node starts during the purge of a damaged manifest, and the PUT of the heartbeat that names its first stream is slow.
// The purge seals that stream. CONTROL=1 omits the damage. MIXED=1 starts a 0.3.0 node.
// Bug id: ops-47.
import fs from "node:fs";
import {
  IS_CONTROL,
  PREVIOUS_WAKEDB,
  WAKEDB,
  reportVerdict,
  sendRequest,
  sleep,
  waitUntil,
} from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { createItemDatabase } from "../support/purge_support.js";
const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const purger = await cluster.addNode("us-1", "us", {
  usesProxy: true,
  settings: process.env.MIXED ? { max_format_level: 3 } : {},
});
await createItemDatabase(cluster, purger, "shop");
await cluster.requireAdmin(purger, "POST", "/databases/shop/sleep", {});
const [key] = await cluster.listKeys("us", /manifests?\/shop$/);
if (!IS_CONTROL)
  await sendRequest(cluster.buildObjectUrl("us", key), { method: "PUT", body: Buffer.alloc(1) });
let hasTrimMark = false,
  isPublishing = false,
  isPurged = false;
purger.proxy.intercept = async ({ url }) => {
  while (/prefix=.*streams/.test(url) && !isPublishing) await sleep(5);
  return "pass";
};
const purge = cluster.sendAdmin(purger, "DELETE", "/databases/shop?purge=true");
await sleep(500);
const node = await cluster.addNode("eu-1", "eu", {
  usesProxy: true,
  waitsForReadiness: false,
  binary: process.env.MIXED ? PREVIOUS_WAKEDB : WAKEDB,
});
node.proxy.intercept = async ({ method, url }) => {
  if (method !== "PUT" || isPurged) return "pass";
  hasTrimMark ||= url.includes("/streams/");
  if (hasTrimMark && url.endsWith("eu-1")) {
    isPublishing = true;
    await sleep(400);
  }
  return "pass";
};
await waitUntil(
  async () => (await sendRequest(`${node.url}/readyz`)).status === 200,
  60000,
  "eu-1 is ready",
);
const responses = [await cluster.sendAdmin(node, "PUT", "/databases/neighbor", {})];
for (const sql of ["CREATE TABLE item (value)", "INSERT INTO item VALUES (1)"])
  responses.push(await cluster.runSql(node, "neighbor", sql));
const { status } = await purge;
isPurged = true;
const { rows } = await cluster.runSql(purger, "neighbor", "SELECT count(*) FROM item");
const isSealed = fs.readFileSync(purger.log, "utf8").includes("takeover_started node=eu-1");
reportVerdict(
  isSealed,
  `purge ${status}, stream of eu-1 sealed: ${isSealed}, its requests got ${responses.map((response) => response.errors?.[0]?.code ?? response.status)}, row count ${rows[0]}`,
);
