// Region eu has no node, and its bucket is available. Region us then starts with backup_store.
// CONTROL=1 also starts a node in eu.
import * as cluster from "../support/backup_cluster.js";
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sendAdmin,
  sendRequest,
  sleep,
} from "../support/harness.js";
import * as processes from "../support/serve_processes.js";

const { formatBucketUrl, requireAdmin, requireSql } = cluster;
const port = await processes.startLocalStore(["us", "eu", "backup"]);
const startNode = (region, backupStore) =>
  cluster.startNode(`${region}-1`, {
    region,
    stores: { us: formatBucketUrl("us", port), eu: formatBucketUrl("eu", port) },
    backupStore,
    flags: [
      `--region-store=us=${formatBucketUrl("us", port)}`,
      "--backup-scan-interval=2s",
      "--collection-pass-interval=5s",
    ],
  });
const oldNodes = [await startNode("us"), await startNode("eu")];
await processes.waitForMembership(oldNodes);
for (const node of oldNodes) {
  await requireAdmin(node, "PUT", `/databases/shop-${node.region}`, {});
  await requireSql(node, `shop-${node.region}`, [
    "CREATE TABLE t(value)",
    "INSERT INTO t VALUES (1)",
  ]);
}
for (const node of oldNodes) await cluster.stopNode(node, "SIGTERM");

const backupStore = formatBucketUrl("backup", port);
const usNode = await startNode("us", backupStore);
if (IS_CONTROL) await startNode("eu", backupStore);
await cluster.waitForBackup(usNode, "shop-us");
// 20 scans and 8 passes of garbage collection.
await sleep(40000);
const { backup_status: status } = await requireAdmin(usNode, "GET", "/databases/shop-eu");
const { text: metrics } = await sendRequest(`${usNode.url}/metrics`);
console.log(
  status,
  /^wakedb_backup_lag_seconds .*/m.exec(metrics)?.[0],
  usNode.readLog().match(/.*backup.*/g),
);
const restore = await sendAdmin(usNode, "PUT", "/databases/restored", {
  from_backup: { database: "shop-eu" },
});
console.log(
  "a query of shop-eu:",
  (await runPipeline(usNode, "shop-eu", "SELECT * FROM t")).status,
);
reportVerdict(
  restore.status !== 201,
  `after 40 s the state is ${status.state}, and a restore got ${restore.status} ${restore.json?.message ?? ""}`,
);
