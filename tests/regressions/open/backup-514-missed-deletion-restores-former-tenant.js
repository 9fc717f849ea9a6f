// A name is deleted and reused while backup_store is unavailable, and the node restarts before that bucket returns.
// 65 s later the default bucket is lost, and the operator runs the commands of docs/backup.md. CONTROL=1 omits the restart.
import {
  formatBucketUrl,
  launchNode,
  requireAdmin,
  requireSql,
  runLostBucketProcedure,
  startNode,
  stopNode,
  waitForBackup,
} from "../support/backup_cluster.js";
import { IS_CONTROL, reportVerdict, runPipeline, sleep } from "../support/harness.js";
import * as processes from "../support/serve_processes.js";

const port = await processes.startLocalStore(["lost", "replacement", "backup"]);
let isUnavailable = false;
const backupPort = await processes.startStoreProxy(port, ({ forward, respond }) =>
  isUnavailable ? respond(503, {}, "<Error><Code>ServiceUnavailable</Code></Error>") : forward(),
);
const startCluster = (bucket, region) =>
  startNode(`${bucket}-1`, {
    region,
    stores: { [region]: formatBucketUrl(bucket, port) },
    backupStore: formatBucketUrl("backup", backupPort),
  });
const node = await startCluster("lost", "eu");
const names = Array.from({ length: 10 }, (_, index) => `shop${index}`);
async function createDatabase(name, tenant) {
  await requireAdmin(node, "PUT", `/databases/${name}`, {});
  await requireSql(node, name, ["CREATE TABLE t(tenant)", `INSERT INTO t VALUES ('${tenant}')`]);
}
for (const name of names) await createDatabase(name, "former");
for (const name of names) await waitForBackup(node, name);

isUnavailable = true;
for (const name of names) {
  await requireAdmin(node, "DELETE", `/databases/${name}`);
  await createDatabase(name, "current");
}
if (!IS_CONTROL) {
  await stopNode(node, "SIGTERM");
  await launchNode(node);
}
isUnavailable = false;
// Two passes of backup_scan_interval.
await sleep(65000);
const ids = new Map();
for (const name of names) ids.set(name, (await waitForBackup(node, name)).id);
await stopNode(node);

const newNode = await startCluster("replacement", "us");
await runLostBucketProcedure(newNode, "");
const { backups } = await requireAdmin(newNode, "GET", "/backups");
let lostCount = 0;
for (const name of names) {
  const { rows } = await runPipeline(newNode, name, "SELECT tenant FROM t");
  if (rows[0]?.[0]?.[0] !== "current" && !backups.some(({ id }) => id === ids.get(name)))
    ++lostCount;
}
reportVerdict(
  lostCount > 0,
  `${lostCount} of ${names.length} names have the former tenant's rows, and the current one's backup is erased`,
);
