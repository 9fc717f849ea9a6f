// A purge cancels a point-in-time fork whose layer PUT is slow. The fork gets 503 and leaves its layer of purged rows.
// CONTROL=1 delays the fork's catalog PUT instead, which follows the layer.
// Bug id: ops-33.
import { IS_CONTROL, reportVerdict, sleep, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const MARKER = "CONFIDENTIAL-ROW";
const cluster = await ManualCluster.start();
const owner = await cluster.addNode("us-1", "us");
await cluster.requireAdmin(owner, "PUT", "/databases/shop", {});
await cluster.requireSql(owner, "shop", "CREATE TABLE item (value)");
// Random padding keeps the pages incompressible, so the marker is stored literally.
const insertSql = `INSERT INTO item VALUES (unhex(hex(randomblob(1900)) || hex('${MARKER}') || hex(randomblob(1900))))`;
const tokens = [];
for (let index = 0; index < 10; ++index)
  tokens.push((await cluster.requireSql(owner, "shop", insertSql)).token);
await cluster.requireAdmin(owner, "POST", "/databases/shop/sleep", {});

const creator = await cluster.addNode("us-2", "us", { usesProxy: true });
const delayedPattern = IS_CONTROL ? /\/catalog\/copy/ : /\/layers\//;
let isPutDelayed = false;
let releasePut;
const putRelease = new Promise((resolve) => (releasePut = resolve));
creator.proxy.intercept = (request) => {
  if (request.method !== "PUT" || !delayedPattern.test(request.url)) return "pass";
  isPutDelayed = true;
  return putRelease;
};
const fork = cluster.sendAdmin(creator, "PUT", "/databases/copy", {
  fork_from: { database: "shop", token: tokens[5] },
});
await waitUntil(() => isPutDelayed, 10000, `a PUT matches ${delayedPattern}`);
const purge = cluster.requireAdmin(owner, "DELETE", "/databases/shop?purge=true");
await Promise.race([purge, sleep(5000)]);
releasePut("pass");
await purge;
const { status } = await fork;
if (status === 201) await cluster.requireAdmin(owner, "DELETE", "/databases/copy?purge=true");

const markedKeys = [];
for (const key of await cluster.listKeys("us")) {
  const response = await fetch(cluster.buildObjectUrl("us", key));
  if (Buffer.from(await response.arrayBuffer()).includes(MARKER)) markedKeys.push(key);
}
reportVerdict(
  markedKeys.length > 0,
  `the fork got ${status}, and ${markedKeys.length} objects hold the purged rows ${markedKeys}`,
);
