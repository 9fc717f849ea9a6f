// Four imports occupy a node's queue of large copies while `shop` is written. Then its status is read ten times a second,
// while another database gets queries of 32 KiB. CONTROL=1 omits those status requests.
import { requireAdmin } from "../support/backup_cluster.js";
import { createDatabases, startCluster, writeCommits } from "../support/backup_long_log.js";
import { IS_CONTROL, reportVerdict, runPipeline, sendAdmin, sleep } from "../support/harness.js";

const node = await startCluster("wakedb");
await requireAdmin(node, "PUT", "/databases/neighbor", {});
await createDatabases(node, true);
await writeCommits(node, 450);

let isWriting = true;
let writeError;
const statusCounts = {};
async function repeatRequest(intervalMs, sendRequest) {
  for (; isWriting; await sleep(intervalMs)) await sendRequest();
}
await Promise.all([
  writeCommits(node, 150)
    .catch((error) => (writeError = error.message))
    .finally(() => (isWriting = false)),
  repeatRequest(100, () => IS_CONTROL || sendAdmin(node, "GET", "/databases/shop")),
  repeatRequest(20, async () => {
    const { status } = await runPipeline(node, "neighbor", `SELECT length('${"x".repeat(32768)}')`);
    statusCounts[status] = (statusCounts[status] ?? 0) + 1;
  }),
]);
await sleep(15000);
const { token, backup_status: backupStatus } = await requireAdmin(node, "GET", "/databases/shop");
reportVerdict(
  writeError !== undefined ||
    Object.keys(statusCounts).some((status) => status !== "200") ||
    backupStatus.token !== token,
  `write error: ${writeError}; statuses of the neighbor's queries: ${JSON.stringify(statusCounts)}; 15 s after commit ${token.slice(-4)}, backup_status=${JSON.stringify(backupStatus)}`,
);
