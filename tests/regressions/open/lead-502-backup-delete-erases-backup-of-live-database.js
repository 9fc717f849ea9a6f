// `backup delete` for a live database reaches a node that gets no response from that database's bucket for a few seconds.
// CONTROL=1 omits that fault.
import * as cluster from "../support/backup_cluster.js";
import { IS_CONTROL, reportVerdict, sendAdmin, sleep } from "../support/harness.js";
import * as processes from "../support/serve_processes.js";

const { formatBucketUrl, requireAdmin, requireSql, waitForBackup } = cluster;
const port = await processes.startLocalStore(["us", "eu", "backup"]);
let isUnavailable = false;
const proxyPort = await processes.startStoreProxy(
  port,
  ({ forward }) => isUnavailable || forward(),
);
const startNode = (region, euPort) =>
  cluster.startNode(`${region}-1`, {
    region,
    stores: { us: formatBucketUrl("us", port), eu: formatBucketUrl("eu", euPort) },
    backupStore: formatBucketUrl("backup", port),
    flags: [`--region-store=us=${formatBucketUrl("us", port)}`, "--backup-scan-interval=2s"],
  });
const usNode = await startNode("us", proxyPort);
const euNode = await startNode("eu", port);
await processes.waitForMembership([usNode, euNode]);
await requireAdmin(euNode, "PUT", "/databases/shop", {});
await requireSql(euNode, "shop", ["CREATE TABLE t(value)", "INSERT INTO t VALUES (1)"]);
await requireAdmin(euNode, "POST", "/databases/shop/sleep", {});
const { id } = await waitForBackup(euNode, "shop");
// The scan handles the final manifest.
await sleep(8000);

isUnavailable = !IS_CONTROL;
const startTime = Date.now();
const deletion = await cluster.runShell(usNode, `wakedb backup delete --yes --id ${id} shop`, {
  timeoutMs: 90000,
});
isUnavailable = false;
console.log(`backup delete, after ${Date.now() - startTime} ms:`, deletion);

// Ten passes of backup_scan_interval.
await sleep(20000);
console.log("backup_status:", (await requireAdmin(euNode, "GET", "/databases/shop")).backup_status);
const restore = await sendAdmin(euNode, "PUT", "/databases/restored", {
  from_backup: { database: "shop" },
});
reportVerdict(
  restore.status !== 201,
  `backup delete of a live database exited with ${deletion.status}, and a restore 20 s later got ${restore.status} ${restore.json?.message ?? ""}`,
);
