// Four imports occupy a node's queue of large copies while `shop` is written. Then the cluster is lost.
// CONTROL=1 omits the imports.
import { stopNode, waitForBackup } from "../support/backup_cluster.js";
import {
  createDatabases,
  startCluster,
  storePort,
  writeCommits,
} from "../support/backup_long_log.js";
import { IS_CONTROL, reportVerdict, sendAdmin, sleep } from "../support/harness.js";

const node = await startCluster("wakedb");
await createDatabases(node, !IS_CONTROL);
await writeCommits(node, 600);
await sleep(2000);
const { backup_status: backupStatus, size_bytes: sizeBytes } = await waitForBackup(node, "shop");
await stopNode(node);

const newNode = await startCluster("replacement", storePort);
const startTime = Date.now();
const restore = await sendAdmin(newNode, "PUT", "/databases/shop", {
  from_backup: { database: "shop" },
});
reportVerdict(
  restore.json?.restored_token !== backupStatus.token,
  `size_bytes=${sizeBytes} state=${backupStatus.state} lag_ms=${backupStatus.lag_ms}; the restore gets ${restore.status} after ${Date.now() - startTime} ms ${restore.json?.message ?? ""}`,
);
