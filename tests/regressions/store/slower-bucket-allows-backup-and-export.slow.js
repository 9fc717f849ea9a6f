// Every bucket starts to need 600 ms for each request, without a queue. A transaction of 20 MB must
// then reach the backup, and an export of 20 MB must end. CONTROL=1 has that latency from the start.
import { IS_CONTROL, reportVerdict, sendRequest, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const LATENCY_MS = 600;
const TIMEOUT_MS = 60000;
let isSlow = IS_CONTROL;
const cluster = await ManualCluster.start({
  regions: ["us", "backup"],
  settings: { region_store: undefined, backup_store: "s3://bucket-backup" },
});
const node = await cluster.addNode("us-1", "us", {
  intercept: () => (isSlow ? sleep(LATENCY_MS, "pass") : "pass"),
});
await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
await cluster.requireSql(node, "shop", "CREATE TABLE item (value)");
await sleep(2000);
isSlow = true;
for (const endTime = Date.now() + 12000; Date.now() < endTime;)
  await cluster.requireSql(node, "shop", "INSERT INTO item VALUES (1)");
await cluster.requireSql(node, "shop", [
  "INSERT INTO item SELECT randomblob(1000) FROM generate_series(1, 20000)",
  "INSERT INTO item VALUES ('last')",
]);

const startTime = Date.now();
async function waitForBackup() {
  for (; Date.now() < startTime + TIMEOUT_MS; await sleep(500)) {
    const status = await cluster.requireAdmin(node, "GET", "/databases/shop");
    if (status.backup_status.token === status.token) return Date.now() - startTime;
  }
}
async function exportDatabase() {
  const url = `${node.url}/admin/v1/databases/shop/export`;
  const { status } = await sendRequest(url, { timeoutMs: TIMEOUT_MS });
  if (status === 200) return Date.now() - startTime;
}
const durations = await Promise.all([waitForBackup(), exportDatabase()]);
const [backupText, exportText] = durations.map((durationMs) =>
  durationMs === undefined ? `is unfinished after ${TIMEOUT_MS} ms` : `took ${durationMs} ms`,
);
reportVerdict(durations.includes(undefined), `the backup ${backupText}; the export ${exportText}`);
