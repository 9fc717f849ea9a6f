// While the first copy of `imported` is unfinished, its writes keep every segment of the node's backup log.
// Then the idle database `shop` of 8 KiB is restored, from a backup_store with 600 ms for each GET.
// backup_interval=2ms stores the segments of an hour in under two minutes. CONTROL=1 lets that copy finish.
import {
  formatBucketUrl,
  listKeys,
  requireAdmin,
  requireSql,
  startNode,
  waitForBackup,
} from "../support/backup_cluster.js";
import { IS_CONTROL, reportVerdict, sendAdmin, sleep } from "../support/harness.js";
import * as processes from "../support/serve_processes.js";

const SEGMENT_COUNT = 3600;
const GET_LATENCY_MS = 600;
const port = await processes.startLocalStore(["wakedb", "backup"]);
let holdsLayers = false;
let delaysReads = false;
let segmentCount = 0;
let segmentReadCount = 0;
const backupPort = await processes.startStoreProxy(port, ({ method, url, forward }) => {
  const isSegment = url.includes("/backup-logs/");
  if (method === "GET") {
    if (delaysReads && isSegment) ++segmentReadCount;
    return delaysReads ? setTimeout(forward, GET_LATENCY_MS) : forward();
  }
  if (method === "PUT" && isSegment) ++segmentCount;
  if (!(holdsLayers && method === "PUT" && url.includes("/layers/"))) forward();
});
const node = await startNode("us-1", {
  stores: { us: formatBucketUrl("wakedb", port) },
  backupStore: formatBucketUrl("backup", backupPort),
  flags: [
    "--backup-interval=2ms",
    "--collection-step-interval=10ms",
    "--collection-stream-pass-interval=5s",
    "--flush-interval=3s",
  ],
});
await requireAdmin(node, "PUT", "/databases/shop", {});
await requireSql(node, "shop", ["CREATE TABLE t(v)", "INSERT INTO t VALUES (1)"]);
await sleep(500);
await requireAdmin(node, "POST", "/databases/shop/sleep", {});
await sleep(1000);
const file = Buffer.from(
  await (await fetch(`${node.url}/admin/v1/databases/shop/export`)).arrayBuffer(),
);
holdsLayers = !IS_CONTROL;
await requireAdmin(node, "POST", "/databases/imported/import", file);
await Promise.all(
  [1, 2].map(async () => {
    while (segmentCount < SEGMENT_COUNT)
      await requireSql(node, "imported", "UPDATE t SET v = v + 1");
  }),
);
await sleep(IS_CONTROL ? 10000 : 0);
const status = await waitForBackup(node, "shop");
const storedCount = (await listKeys(port, "backup", /\/backup-logs\//)).length;

delaysReads = true;
const startTime = Date.now();
const restore = await sendAdmin(node, "PUT", "/databases/shop-restored", {
  from_backup: { database: "shop" },
});
reportVerdict(
  restore.status !== 201,
  `with ${storedCount} stored segments and lag_ms=${status.backup_status.lag_ms}, the restore gets ${restore.status} after ${Date.now() - startTime} ms and ${segmentReadCount} GETs of segments ${restore.json?.message ?? ""}`,
);
