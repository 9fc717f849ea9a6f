// One segment in the middle of a backup log is deleted, and the database is restored from backup_store.
// CONTROL=1 keeps the segment. TRIGGER=header instead damages a segment that has only another database's commit.
// TRIGGER=purge damages a segment of the restored database, and then purges another database.
import {
  formatBucketUrl,
  listKeys,
  requireAdmin,
  requireSql,
  startNode,
  stopNode,
  waitForBackup,
} from "../support/backup_cluster.js";
import { IS_CONTROL, reportVerdict, sendAdmin } from "../support/harness.js";
import * as processes from "../support/serve_processes.js";

const TRIGGER = process.env.TRIGGER ?? "missing";
const ROW_COUNT = 5;
const port = await processes.startLocalStore(["lost", "replacement", "backup"]);
const startCluster = (bucket) =>
  startNode(`${bucket}-1`, {
    stores: { us: formatBucketUrl(bucket, port) },
    backupStore: formatBucketUrl("backup", port),
    flags: ["--backup-interval=100ms"],
  });
const node = await startCluster("lost");
const listSegments = () => listKeys(port, "backup", /log.*\/\d+$/);
/** Returns the URL of the segment that has the new commit. */
async function insertRow(name) {
  const previousKeys = await listSegments();
  await requireSql(node, name, "INSERT INTO t VALUES (1)");
  await waitForBackup(node, name);
  return `http://127.0.0.1:${port}/backup/${(await listSegments()).find((key) => !previousKeys.includes(key))}`;
}
for (const name of ["shop", "other"]) {
  await requireAdmin(node, "PUT", `/databases/${name}`, {});
  await requireSql(node, name, "CREATE TABLE t(value)");
  await waitForBackup(node, name);
}
const otherSegmentUrl = await insertRow("other");
const segmentUrls = [];
for (let index = 0; index < ROW_COUNT; ++index) segmentUrls.push(await insertRow("shop"));

async function damageHeader(url) {
  const body = Buffer.from(await (await fetch(url)).arrayBuffer());
  body[20] ^= 1;
  if (!(await fetch(url, { method: "PUT", body })).ok) throw new Error(`PUT ${url} failed`);
}
if (!IS_CONTROL) {
  if (TRIGGER === "missing") await fetch(segmentUrls[1], { method: "DELETE" });
  else await damageHeader(TRIGGER === "header" ? otherSegmentUrl : segmentUrls[1]);
}
if (TRIGGER === "purge") await requireAdmin(node, "DELETE", "/databases/other?purge=true");
const { backup_status: status } = await requireAdmin(node, "GET", "/databases/shop");
await stopNode(node);

const newNode = await startCluster("replacement");
const restore = await sendAdmin(newNode, "PUT", "/databases/shop", {
  from_backup: { database: "shop" },
});
console.log(`backup_status.token ${status.token}, restored_token ${restore.json?.restored_token}`);
if (restore.status !== 201)
  reportVerdict(
    TRIGGER === "header" || restore.json?.code !== "CORRUPT",
    `the restore got ${restore.status} ${restore.text}`,
  );
const rowCount = Number(
  (await requireSql(newNode, "shop", "SELECT count(*) FROM t")).rows[0][0][0],
);
reportVerdict(rowCount !== ROW_COUNT, `the restore got 201 with ${rowCount} of ${ROW_COUNT} rows`);
