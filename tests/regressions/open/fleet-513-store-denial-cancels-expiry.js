// If a bucket denies one request of an expiry, the expiry is dropped without a log line.
// CONTROL=1 answers 503 instead of 403.
import fs from "node:fs";

import { waitForMembership } from "../support/fleet_support.js";
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const nodes = [
  await cluster.addNode("us-1", "us", { usesProxy: true }),
  await cluster.addNode("eu-1", "eu", { usesProxy: true }),
];
await waitForMembership(cluster);
const expiryTime = Date.now() + 3000;
await cluster.requireAdmin(nodes[1], "PUT", "/databases/trial", {
  expires_at: new Date(expiryTime).toISOString(),
});

// As with a wrong bucket policy or KMS key policy that is corrected after 8 s.
for (const { proxy } of nodes)
  proxy.intercept = ({ url }) =>
    url.startsWith("/bucket-eu") && url.includes("/manifests/") ? (IS_CONTROL ? 503 : 403) : "pass";
await sleep(8000);
for (const { proxy } of nodes) proxy.intercept = () => "pass";

let status;
for (const deadline = Date.now() + 60000; status !== 404 && Date.now() < deadline; await sleep(500))
  ({ status } = await cluster.sendAdmin(nodes[0], "GET", "/databases/trial"));
const markerCount = (await cluster.listKeys("us", /^expirations\//)).length;
const lineCount = nodes.flatMap(
  ({ log }) => fs.readFileSync(log, "utf8").match(/expiration_deferred/g) ?? [],
).length;
reportVerdict(
  status !== 404,
  `${Math.round((Date.now() - expiryTime) / 1000)} s after expires_at its status is ${status}, with ${markerCount} markers and ${lineCount} expiration_deferred lines`,
);
