// Two clusters share backup_store, and one loses its default bucket. The operator runs the commands of
// docs/backup.md ("A lost bucket"). CONTROL=1 gives the other cluster its own prefix in that bucket.
import {
  formatBucketUrl,
  requireAdmin,
  requireSql,
  runLostBucketProcedure,
  startNode,
  stopNode,
  waitForBackup,
} from "../support/backup_cluster.js";
import { IS_CONTROL, reportVerdict, runPipeline, sendAdmin, sleep } from "../support/harness.js";
import * as processes from "../support/serve_processes.js";

const port = await processes.startLocalStore(["lost", "other", "replacement", "backup"]);
const backupStore = formatBucketUrl("backup", port);
const startCluster = (bucket, region, store = backupStore) =>
  startNode(`${bucket}-1`, {
    region,
    stores: { [region]: formatBucketUrl(bucket, port) },
    backupStore: store,
  });
const lostNode = await startCluster("lost", "eu");
const otherNode = await startCluster(
  "other",
  "eu",
  IS_CONTROL ? formatBucketUrl("backup/other", port) : backupStore,
);

async function createDatabase(node, name, owner) {
  await requireAdmin(node, "PUT", `/databases/${name}`, {});
  await requireSql(node, name, ["CREATE TABLE t(owner)", `INSERT INTO t VALUES ('${owner}')`]);
  await requireAdmin(node, "POST", `/databases/${name}/sleep`, {});
  return (await waitForBackup(node, name)).id;
}
// Names are unique only within a cluster.
const commonNames = Array.from({ length: 8 }, (_, index) => `shop${index}`);
const lostIds = new Map();
for (const name of commonNames) {
  lostIds.set(name, await createDatabase(lostNode, name, "lost"));
  await createDatabase(otherNode, name, "other");
}
await createDatabase(otherNode, "payroll", "other");
await sleep(2000);

await stopNode(lostNode);
const newNode = await startCluster("replacement", "us");
await runLostBucketProcedure(newNode, "");

const readOwner = async (name) =>
  (await runPipeline(newNode, name, "SELECT owner FROM t")).rows[0]?.[0]?.[0];
const destroyedNames = [];
for (const [name, id] of lostIds) {
  if ((await readOwner(name)) === "lost") continue;
  const retry = await sendAdmin(newNode, "PUT", `/databases/${name}-retry`, {
    from_backup: { database: name, id },
  });
  console.log(
    `${name} has the rows of cluster "${await readOwner(name)}"; restore by id: ${retry.status} ${retry.text.slice(0, 150)}`,
  );
  if (retry.status !== 201) destroyedNames.push(name);
}
const hasForeignDatabase = (await readOwner("payroll")) === "other";
const otherRestore = await sendAdmin(otherNode, "PUT", "/databases/payroll-copy", {
  from_backup: { database: "payroll" },
});
reportVerdict(
  destroyedNames.length > 0 || hasForeignDatabase || otherRestore.status !== 201,
  `${destroyedNames.length} of ${lostIds.size} lost databases have no copy left; the new cluster serves the other cluster's payroll: ${hasForeignDatabase}; ` +
    `restore of that live database in its own cluster: ${otherRestore.status}`,
);
