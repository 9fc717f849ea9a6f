// Three clusters share backup_store: one that loses its default bucket, a discarded rehearsal of its recovery, and a
// running one with the same names. A new cluster runs "A lost bucket" in docs/backup.md. CONTROL=1 omits the other two.
import * as cluster from "../support/backup_cluster.js";
import { IS_CONTROL, reportVerdict, runPipeline } from "../support/harness.js";
import { startLocalStore } from "../support/serve_processes.js";

const { formatBucketUrl, requireAdmin, requireSql, waitForBackup } = cluster;
const NAMES = ["shop0", "shop1", "shop2"];
const port = await startLocalStore(["lost", "other", "rehearsal", "replacement", "backup"]);
const startCluster = (bucket, region) =>
  cluster.startNode(`${bucket}-1`, {
    region,
    stores: { [region]: formatBucketUrl(bucket, port) },
    backupStore: formatBucketUrl("backup", port),
  });
async function writeRow(node, name, value) {
  await requireSql(node, name, [
    "CREATE TABLE IF NOT EXISTS t(value)",
    `REPLACE INTO t(rowid, value) VALUES (1, '${value}')`,
  ]);
  return (await waitForBackup(node, name)).id;
}
async function createDatabase(node, name, value, body = {}) {
  await requireAdmin(node, "PUT", `/databases/${name}`, body);
  return writeRow(node, name, value);
}

const lostNode = await startCluster("lost", "eu");
for (const name of NAMES) await createDatabase(lostNode, name, "old");
const otherIds = [];
if (!IS_CONTROL) {
  const rehearsalNode = await startCluster("rehearsal", "eu");
  for (const name of NAMES) {
    const body = { from_backup: { database: name } };
    otherIds.push(await createDatabase(rehearsalNode, name, "rehearsal", body));
  }
  await cluster.stopNode(rehearsalNode);
  const otherNode = await startCluster("other", "eu");
  for (const name of [...NAMES, "payroll"])
    otherIds.push(await createDatabase(otherNode, name, "other"));
}
for (const name of NAMES) await writeRow(lostNode, name, "lost");
await cluster.stopNode(lostNode);

const newNode = await startCluster("replacement", "us");
const listNames = async () =>
  (await requireAdmin(newNode, "GET", "/databases")).databases.map(({ name }) => name);
const variables = { SUFFIX: "" };
if (!IS_CONTROL) {
  const [listing] = await cluster.runLostBucketProcedure(newNode, "");
  variables.CLUSTER = /^(\w{32}) +s3:\/\/lost\//m.exec(listing.stderr)?.[1];
  if (listing.status === 0 || !variables.CLUSTER || (await listNames()).length > 0)
    reportVerdict(true, `without CLUSTER, the procedure restores [${await listNames()}]`);
}
const problems = [];
for (const command of cluster.readLostBucketCommands()) {
  const { status, stderr } = await cluster.runShell(newNode, command, {
    variables,
    timeoutMs: 180000,
  });
  if (status !== 0) problems.push(`${command.trim()} exits with ${status}: ${stderr.trim()}`);
}
if (`${await listNames()}` !== `${NAMES}`) problems.push(`it restores [${await listNames()}]`);
for (const name of NAMES) {
  const value = (await runPipeline(newNode, name, "SELECT value FROM t")).rows[0]?.[0]?.[0];
  if (value !== "lost") problems.push(`${name} has the value ${value}`);
}
const { backups } = await requireAdmin(newNode, "GET", "/backups");
const foreignIds = backups.filter(({ local }) => !local).map(({ id }) => id);
if (`${foreignIds.sort()}` !== `${otherIds.sort()}`)
  problems.push(`${foreignIds.length} backups of other clusters remain, not ${otherIds.length}`);
reportVerdict(
  problems.length > 0,
  problems.join("; ") || "only the lost cluster's backups are restored and erased",
);
