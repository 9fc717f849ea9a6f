// A name is reused by a database without a backup, which is then deleted. A restore by name has no id.
// CONTROL=1 omits the second deletion.
import {
  formatBucketUrl,
  requireAdmin,
  requireSql,
  runShell,
  startNode,
  waitForBackup,
} from "../support/backup_cluster.js";
import { IS_CONTROL, reportVerdict, sendAdmin, sleep } from "../support/harness.js";
import * as processes from "../support/serve_processes.js";

const port = await processes.startLocalStore(["us", "backup"]);
const node = await startNode("us-1", {
  stores: { us: formatBucketUrl("us", port) },
  backupStore: formatBucketUrl("backup", port),
});
async function createDatabase(tenant, settings) {
  await requireAdmin(node, "PUT", "/databases/shop", settings);
  await requireSql(node, "shop", ["CREATE TABLE t(tenant)", `INSERT INTO t VALUES ('${tenant}')`]);
}
await createDatabase("former", {});
await waitForBackup(node, "shop");
await requireAdmin(node, "DELETE", "/databases/shop");
await createDatabase("current", { backup: false });
if (!IS_CONTROL) await requireAdmin(node, "DELETE", "/databases/shop");
await sleep(3000);

const restore = await sendAdmin(node, "PUT", "/databases/restored", {
  from_backup: { database: "shop" },
});
const tenant =
  restore.status === 201
    ? (await requireSql(node, "restored", "SELECT tenant FROM t")).rows[0][0][0]
    : null;
const undelete = await runShell(node, "wakedb db undelete shop --new-name undeleted");
console.log("for comparison, db undelete:", undelete.stdout, undelete.stderr);
reportVerdict(
  tenant === "former",
  `the restore got ${restore.status} ${restore.json?.message ?? `with the rows of the ${tenant} tenant`}`,
);
