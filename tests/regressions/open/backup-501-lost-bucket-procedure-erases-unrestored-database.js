// The bucket of eu is destroyed, and the operator runs the commands of docs/backup.md ("A lost bucket").
// Step 3 cannot restore `clinic` in us, because of its allowed_regions. CONTROL=1 omits that setting.
// TRIGGER=name has no such setting, but an earlier test restore named clinic-restored, which any jq accepts.
import {
  formatBucketUrl,
  requireAdmin,
  requireSql,
  runLostBucketProcedure,
  runShell,
  startNode,
  stopNode,
  waitForBackup,
} from "../support/backup_cluster.js";
import { IS_CONTROL, reportVerdict, runPipeline } from "../support/harness.js";
import * as processes from "../support/serve_processes.js";

const trigger = IS_CONTROL ? "none" : (process.env.TRIGGER ?? "regions");
const port = await processes.startLocalStore(["us", "eu", "backup"]);
let isDestroyed = false;
const euPort = await processes.startStoreProxy(port, ({ forward, respond }) =>
  isDestroyed ? respond(404, {}, "<Error><Code>NoSuchBucket</Code></Error>") : forward(),
);
const options = {
  stores: { us: formatBucketUrl("us", port), eu: formatBucketUrl("eu", euPort) },
  backupStore: formatBucketUrl("backup", port),
  flags: ["--backup-region=eu"],
};
const usNode = await startNode("us-1", { region: "us", ...options });
const euNode = await startNode("eu-1", { region: "eu", ...options });
await processes.waitForMembership([usNode, euNode]);
const ids = {};
for (const name of ["blog", "clinic"]) {
  const settings = name === "clinic" && trigger === "regions" ? { allowed_regions: ["eu"] } : {};
  await requireAdmin(euNode, "PUT", `/databases/${name}`, settings);
  await requireSql(euNode, name, "CREATE TABLE t(v)");
  await waitForBackup(euNode, name);
  if (name === "clinic" && trigger === "name")
    await requireAdmin(usNode, "PUT", "/databases/clinic-restored", {
      from_backup: { database: name },
    });
  await requireSql(euNode, name, "INSERT INTO t VALUES ('acknowledged')");
  ids[name] = (await waitForBackup(euNode, name)).id;
}
isDestroyed = true;
await stopNode(euNode);

console.log((await runShell(usNode, "jq --version")).stdout);
await runLostBucketProcedure(usNode, "-restored");
const restored = await runPipeline(usNode, "clinic-restored", "SELECT v FROM t");
const isRestored = restored.rows[0]?.length === 1;
const { backups } = await requireAdmin(usNode, "GET", "/backups?name=clinic");
const hasBackup = backups.some(({ id }) => id === ids.clinic);
reportVerdict(
  !isRestored && !hasBackup,
  `clinic-restored has the row: ${isRestored}; the backup of clinic exists: ${hasBackup}`,
);
