// Purges the deleted predecessor of a live database, and compares the live database's objects.
// CONTROL=1 gives the predecessor another name.
// Bug id: backup-05.
import { randomBytes } from "node:crypto";
import { IS_CONTROL, reportVerdict, startCluster } from "../support/harness.js";
import {
  createMarkedDatabase,
  findObjectsWithMarker,
  requireAdmin,
} from "../support/backup_store.js";

const cluster = await startCluster();
const [node] = cluster.nodes;
const deletedName = IS_CONTROL ? "other" : "shop";
await requireAdmin(node, "PUT", `/databases/${deletedName}`, {});
await requireAdmin(node, "DELETE", `/databases/${deletedName}`);
const marker = await createMarkedDatabase(cluster, "shop", randomBytes(24));
const listKeys = async () =>
  (await findObjectsWithMarker(cluster, marker)).map((object) => object.key);
const keysBefore = await listKeys();
await requireAdmin(node, "POST", `/databases/${deletedName}/purge`, {});
const keysAfter = await listKeys();
const deletedKeys = keysBefore.filter((key) => !keysAfter.includes(key));
reportVerdict(
  deletedKeys.length > 0,
  `objects of the live database that the purge deleted: ${JSON.stringify(deletedKeys)}`,
);
