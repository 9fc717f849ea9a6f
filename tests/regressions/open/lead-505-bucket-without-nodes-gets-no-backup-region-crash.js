// The only node of eu crashes before it has copied an acknowledged write. The bucket of eu stays available, and the
// database gets no query. CONTROL=1 restarts the node.
import * as cluster from "../support/backup_cluster.js";
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import * as processes from "../support/serve_processes.js";

const { formatBucketUrl, requireAdmin, requireSql } = cluster;
const port = await processes.startLocalStore(["us", "eu", "backup"]);
const startNode = (region) =>
  cluster.startNode(`${region}-1`, {
    region,
    stores: { us: formatBucketUrl("us", port), eu: formatBucketUrl("eu", port) },
    backupStore: formatBucketUrl("backup", port),
    flags: [
      `--region-store=us=${formatBucketUrl("us", port)}`,
      "--backup-scan-interval=2s",
      "--collection-pass-interval=5s",
      "--collection-stream-pass-interval=2s",
      "--collection-step-interval=10ms",
    ],
  });
const [usNode, euNode] = [await startNode("us"), await startNode("eu")];
await processes.waitForMembership([usNode, euNode]);
await requireAdmin(euNode, "PUT", "/databases/shop", {});
await requireSql(euNode, "shop", "CREATE TABLE t(value)");
await cluster.waitForBackup(euNode, "shop");
await requireSql(euNode, "shop", "INSERT INTO t VALUES (1)");
await cluster.stopNode(euNode);
if (IS_CONTROL) await cluster.launchNode(euNode);

await sleep(60000);
await requireAdmin(usNode, "PUT", "/databases/restored", { from_backup: { database: "shop" } });
const countRows = async (name) =>
  Number((await requireSql(usNode, name, "SELECT count(*) FROM t")).rows[0][0][0]);
const restoredCount = await countRows("restored");
reportVerdict(
  restoredCount !== 1,
  `60 s after the crash, the backup has ${restoredCount} of ${await countRows("shop")} rows`,
);
