// One node expires the databases of all regions. While its region is cut off, no database of a healthy region expires.
// CONTROL=1 keeps the links.
import fs from "node:fs";

import { PeerLinks, waitForMembership } from "../support/fleet_support.js";
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const links = new PeerLinks();
// Hashing of these ids selects node-eu2 for the expirations.
const usNode = await links.addNode(cluster, process.env.US_ID ?? "node-us", "us");
const euNode = await links.addNode(cluster, process.env.EU_ID ?? "node-eu2", "eu", {
  usesProxy: true,
});
await waitForMembership(cluster);

/** Returns the time from expires_at to the deletion, or Infinity after `timeoutMs`. */
async function measureExpiryDelay(name, timeoutMs) {
  const expiryTime = Date.now() + 2000;
  await cluster.requireAdmin(usNode, "PUT", `/databases/${name}`, {
    expires_at: new Date(expiryTime).toISOString(),
  });
  await cluster.requireSql(usNode, name, "CREATE TABLE item (value)");
  for (; Date.now() < expiryTime + timeoutMs; await sleep(250)) {
    if ((await cluster.runSql(usNode, name, "INSERT INTO item VALUES (1)")).status === 404)
      return Date.now() - expiryTime;
  }
  return Infinity;
}

const initialDelayMs = await measureExpiryDelay("trial-1", 30000);
await sleep(1500);
const expiringIds = cluster.nodes
  .filter(({ log }) => fs.readFileSync(log, "utf8").includes("database_expired"))
  .map(({ id }) => id);
if (!IS_CONTROL) {
  links.isolateNodes([euNode.id]);
  euNode.proxy.intercept = ({ url }) => (url.startsWith("/bucket-us") ? "reset" : "pass");
}
const delayMs = await measureExpiryDelay("trial-2", 60000);
reportVerdict(
  delayMs === Infinity,
  `${expiringIds} deleted the first database of region us after ${initialDelayMs} ms; the second ` +
    (delayMs === Infinity
      ? "still accepts writes 60 s after expires_at"
      : `was deleted after ${delayMs} ms`),
);
