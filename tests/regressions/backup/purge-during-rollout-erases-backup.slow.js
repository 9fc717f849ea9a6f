// backup_store is added in a rolling restart. Databases are purged while one of two nodes has it, and the restart
// then finishes. CONTROL=1 finishes it before the purges.
import {
  formatBucketUrl,
  launchNode,
  requireAdmin,
  requireSql,
  startNode,
  stopNode,
} from "../support/backup_cluster.js";
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import * as processes from "../support/serve_processes.js";

const port = await processes.startLocalStore(["wakedb", "replacement", "backup"]);
const backupStore = formatBucketUrl("backup", port);
const flags = [
  "--retention-period=2s",
  "--collection-grace-period=1s",
  "--collection-step-interval=5ms",
  "--collection-pass-interval=1s",
  "--collection-stream-pass-interval=500ms",
  "--backup-scan-interval=1s",
];
const nodes = [];
for (const id of ["us-1", "us-2"])
  nodes.push(await startNode(id, { stores: { us: formatBucketUrl("wakedb", port) }, flags }));
await processes.waitForMembership(nodes);
const names = Array.from({ length: 24 }, (_, index) => `customer${index}`);
for (const name of names) {
  await requireAdmin(nodes[0], "PUT", `/databases/${name}`, {});
  await requireSql(nodes[0], name, ["CREATE TABLE t(v)", "INSERT INTO t VALUES ('personal data')"]);
  await requireAdmin(nodes[0], "POST", `/databases/${name}/sleep`, {});
}
async function enableBackups(node) {
  await stopNode(node, "SIGTERM");
  node.commandArguments.push(`--backup-store=${backupStore}`);
  await launchNode(node);
  await processes.waitForMembership(nodes);
  await sleep(4000);
}
await enableBackups(nodes[0]);
if (IS_CONTROL) await enableBackups(nodes[1]);

const jobIds = new Map();
await Promise.all(
  names.map(async (name) =>
    jobIds.set(
      name,
      (await requireAdmin(nodes[1], "DELETE", `/databases/${name}?purge=true`)).jobs[0].id,
    ),
  ),
);
await sleep(8000);
if (!IS_CONTROL) await enableBackups(nodes[1]);
// Five times retention_period plus collection_grace_period.
await sleep(15000);

const remaining = [];
for (const backup of (await requireAdmin(nodes[0], "GET", "/backups")).backups) {
  const job = await requireAdmin(nodes[0], "GET", `/jobs/${jobIds.get(backup.name)}`);
  if (job.state === "succeeded") remaining.push(backup);
}
if (remaining.length === 0) reportVerdict(false, "no succeeded purge has left a backup");
const [{ name, deleted_at: deletedAt }] = remaining;
const newNode = await startNode("replacement-1", {
  stores: { us: formatBucketUrl("replacement", port) },
  backupStore,
});
await requireAdmin(newNode, "PUT", `/databases/${name}`, { from_backup: { database: name } });
const { rows } = await requireSql(newNode, name, "SELECT v FROM t");
reportVerdict(
  true,
  `${remaining.length} of ${names.length} succeeded purges have left a backup; ${name} has deleted_at=${deletedAt}, and a new cluster restores "${rows[0]}"`,
);
