// The wake packs of a deleted database stay under its name when the name is reused, and are copied
// by the next tenant's forks and moves. CONTROL=1 gives the next tenant another name.
// Bug id: backup-03.
import { randomBytes } from "node:crypto";
import { IS_CONTROL, reportVerdict, sleep, startCluster, waitUntil } from "../support/harness.js";
import {
  createMarkedDatabase,
  findObjectsWithMarker,
  requireAdmin,
  requireSql,
} from "../support/backup_store.js";

async function deleteAndReuseName(cluster) {
  const [node] = cluster.nodes;
  const marker = await createMarkedDatabase(cluster, "shop", randomBytes(24));
  const nextName = IS_CONTROL ? "other" : "shop";
  await requireAdmin(node, "DELETE", "/databases/shop");
  await requireAdmin(node, "PUT", `/databases/${nextName}`, {});
  await requireSql(node, nextName, "CREATE TABLE notes (text)");
  await requireAdmin(node, "POST", `/databases/${nextName}/sleep`, {});
  return { node, marker, nextName };
}
const listKeys = async (cluster, marker) =>
  (await findObjectsWithMarker(cluster, marker)).map((object) => `${object.bucket}/${object.key}`);

// A purge, with default settings.
const purgeCluster = await startCluster({ regions: "us,eu" });
const { node, marker, nextName } = await deleteAndReuseName(purgeCluster);
await requireAdmin(node, "PUT", "/databases/staging", { fork_from: { database: nextName } });
await requireAdmin(node, "PATCH", `/databases/${nextName}`, { primary_region: "eu" });
await waitUntil(
  async () => (await requireAdmin(node, "GET", `/databases/${nextName}`)).data_region === "eu",
  30000,
  "the relocation",
);
await requireAdmin(node, "POST", "/databases/shop/purge", {});
const keysAfterPurge = await listKeys(purgeCluster, marker);
console.log(`after the purge: ${JSON.stringify(keysAfterPurge)}`);

// Garbage collection, with short periods.
const collectionCluster = await startCluster({
  nodeFlags: [
    "--retention-period=2s",
    "--collection-grace-period=1s",
    "--collection-pass-interval=2s",
    "--collection-step-interval=5ms",
  ],
});
const expired = await deleteAndReuseName(collectionCluster);
await waitUntil(
  async () =>
    !(await listKeys(collectionCluster, expired.marker)).some((key) => key.includes("/layers/")),
  60000,
  "the layers are collected",
);
await sleep(10000);
const keysAfterCollection = await listKeys(collectionCluster, expired.marker);
console.log(`after garbage collection: ${JSON.stringify(keysAfterCollection)}`);

reportVerdict(
  keysAfterPurge.length + keysAfterCollection.length > 0,
  `objects with the deleted database's rows: ${keysAfterPurge.length} after a purge, ${keysAfterCollection.length} after garbage collection`,
);
