// A migration job with the default concurrency runs on a node whose backup_store is 80 ms away. Another database
// commits one row. The bug is present if a restore 6 s after that commit lacks the row. CONTROL=1 omits the job.
import {
  IS_CONTROL,
  reportVerdict,
  sendAdmin,
  sendRequest,
  sleep,
  startCluster,
  waitUntil,
} from "../support/harness.js";
import * as load from "../support/limits_load.js";
import { readMetric } from "../support/stress_common.js";

const DATABASE_COUNT = 6000;
const JOB_HEAD_START_MS = 15000;
const RESTORE_DELAY_MS = 6000;

const { nodes, store } = await startCluster({
  devFlags: ["--backup"],
  nodeFlags: ["--cache-bytes=0", "--backup-region=far", "--simulated-rtt-ms=far=80"],
});
const [node] = nodes;
async function requireAdminStatus(expectedStatus, ...request) {
  const response = await sendAdmin(node, ...request);
  if (response.status !== expectedStatus)
    throw new Error(`expected ${expectedStatus}, got ${response.status}: ${response.text}`);
  return response.json;
}
await requireAdminStatus(201, "PUT", "/databases/bystander", {});
load.requireSuccess(await load.executeSql(node, "bystander", "CREATE TABLE orders(id)"));
await requireAdminStatus(200, "POST", "/databases/bystander/sleep", {});
await load.runConcurrently(DATABASE_COUNT, 32, (index) =>
  requireAdminStatus(201, "PUT", `/databases/tenant-${index}`, {}),
);
await sleep(1500);
await waitUntil(
  async () => (await readMetric(node, "wakedb_backup_pending_databases")) === 0,
  120000,
  "all backups are current",
);
await sendRequest(`${store.url}/_profile`, { method: "PUT", body: "standard" });

if (!IS_CONTROL) {
  const migration = { name: "add-notes", sql: "CREATE TABLE notes(body)" };
  await requireAdminStatus(201, "POST", "/jobs", {
    kind: "migrate",
    selector: { prefix: "tenant-" },
    migration,
  });
  await sleep(JOB_HEAD_START_MS);
}
load.requireSuccess(await load.executeSql(node, "bystander", "INSERT INTO orders VALUES(1)"));
await sleep(RESTORE_DELAY_MS);
const lagSeconds = await readMetric(node, "wakedb_backup_lag_seconds");
await requireAdminStatus(201, "PUT", "/databases/restored", {
  from_backup: { database: "bystander" },
});
const [[rowCount]] = load.parseRows(
  load.requireSuccess(await load.executeSql(node, "restored", "SELECT count(*) FROM orders")),
);
reportVerdict(
  rowCount !== "1",
  `a restore ${RESTORE_DELAY_MS} ms after the commit has ${rowCount} of 1 rows; wakedb_backup_lag_seconds was ${lagSeconds.toFixed(1)}`,
);
