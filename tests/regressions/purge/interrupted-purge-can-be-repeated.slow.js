// Kills the node during `DELETE ?purge=true`, after the tombstone is stored, and repeats the request.
// CONTROL=1 interrupts `POST /purge` of a restorably deleted database at the same step instead.
// Bug id: backup-04.
import { randomBytes } from "node:crypto";
import {
  IS_CONTROL,
  reportVerdict,
  sendAdmin,
  sendRequest,
  startCluster,
  waitUntil,
} from "../support/harness.js";
import {
  createMarkedDatabase,
  findObjectsWithMarker,
  listObjects,
  requireAdmin,
} from "../support/backup_store.js";

const cluster = await startCluster({ nodesPerRegion: 2 });
const [killedNode, otherNode] = cluster.nodes;
const marker = await createMarkedDatabase(cluster, "shop", randomBytes(24));
if (IS_CONTROL) await requireAdmin(killedNode, "DELETE", "/databases/shop");
// With the latency of S3, two listings of 100 ms separate the purge marker from the first deletion of a layer.
await sendRequest(`${cluster.store.url}/_profile`, { method: "PUT", body: "standard" });
const countPuts = async () =>
  (await sendRequest(`${cluster.store.url}/_stats`)).json.kinds.purged?.put_count ?? 0;
const interrupted = IS_CONTROL
  ? sendAdmin(killedNode, "POST", "/databases/shop/purge", {})
  : sendAdmin(killedNode, "DELETE", "/databases/shop?purge=true");
await waitUntil(async () => (await countPuts()) > 0, 30000, "the purge marker is written");
process.kill(killedNode.pid, "SIGKILL");
console.log(`interrupted request: status ${(await interrupted).status}`);
await sendRequest(`${cluster.store.url}/_profile`, { method: "PUT", body: "local" });
if (!(await listObjects(cluster)).some((object) => object.key.includes("/layers/")))
  throw new Error("the kill came after the deletion of the layers");

for (const [method, adminPath, body] of [
  ["DELETE", "/databases/shop?purge=true"],
  ["POST", "/databases/shop/purge", {}],
]) {
  const response = await sendAdmin(otherNode, method, adminPath, body);
  console.log(`${method} ${adminPath}: ${response.status} ${response.text}`);
}
const keys = (await findObjectsWithMarker(cluster, marker)).map((object) => object.key);
reportVerdict(
  keys.length > 0,
  `objects with the rows after the repeated purges: ${JSON.stringify(keys)}`,
);
