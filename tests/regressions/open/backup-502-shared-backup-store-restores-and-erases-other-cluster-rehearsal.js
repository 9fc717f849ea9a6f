// The operator rehearses a restore into a temporary cluster, and discards that. Later the only real cluster loses its
// default bucket, and the operator runs the commands of docs/backup.md ("A lost bucket"). CONTROL=1 omits the rehearsal.
import {
  formatBucketUrl,
  requireAdmin,
  requireSql,
  runLostBucketProcedure,
  startNode,
  stopNode,
  waitForBackup,
} from "../support/backup_cluster.js";
import { IS_CONTROL, reportVerdict, runPipeline } from "../support/harness.js";
import * as processes from "../support/serve_processes.js";

const port = await processes.startLocalStore(["lost", "rehearsal", "replacement", "backup"]);
const startCluster = (bucket, region) =>
  startNode(`${bucket}-1`, {
    region,
    stores: { [region]: formatBucketUrl(bucket, port) },
    backupStore: formatBucketUrl("backup", port),
  });
const node = await startCluster("lost", "eu");
const names = Array.from({ length: 12 }, (_, index) => `shop${index}`);
for (const name of names) {
  await requireAdmin(node, "PUT", `/databases/${name}`, {});
  await requireSql(node, name, "CREATE TABLE orders(id)");
}
for (const name of names) await waitForBackup(node, name);
if (!IS_CONTROL) {
  const rehearsalNode = await startCluster("rehearsal", "eu");
  for (const name of names)
    await requireAdmin(rehearsalNode, "PUT", `/databases/${name}`, {
      from_backup: { database: name },
    });
  for (const name of names) await waitForBackup(rehearsalNode, name);
  await stopNode(rehearsalNode, "SIGTERM");
}
const ids = new Map();
for (const name of names) await requireSql(node, name, "INSERT INTO orders VALUES (1)");
for (const name of names) ids.set(name, (await waitForBackup(node, name)).id);
await stopNode(node);

const newNode = await startCluster("replacement", "us");
await runLostBucketProcedure(newNode, "");
const { backups } = await requireAdmin(newNode, "GET", "/backups");
let lostCount = 0;
for (const name of names) {
  const { rows } = await runPipeline(newNode, name, "SELECT id FROM orders");
  if (rows[0]?.length !== 1 && !backups.some(({ id }) => id === ids.get(name))) ++lostCount;
}
reportVerdict(
  lostCount > 0,
  `${lostCount} of ${names.length} databases lack the writes since the rehearsal, and their backups are erased`,
);
