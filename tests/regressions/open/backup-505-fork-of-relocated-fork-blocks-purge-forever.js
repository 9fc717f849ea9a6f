// `template` (us) is forked into eu as `tenant`, which is forked as `preview`. Then `template` is purged.
// CONTROL=1 omits `preview`.
import {
  formatBucketUrl,
  requireAdmin,
  requireSql,
  startNode,
  waitForBackup,
} from "../support/backup_cluster.js";
import { IS_CONTROL, reportVerdict, sendRequest, sleep, waitUntil } from "../support/harness.js";
import * as processes from "../support/serve_processes.js";

// 20 times retention_period plus collection_grace_period.
const PURGE_TIMEOUT_MS = 60000;
const port = await processes.startLocalStore(["us", "eu", "backup"]);
const options = {
  stores: { us: formatBucketUrl("us", port), eu: formatBucketUrl("eu", port) },
  backupStore: formatBucketUrl("backup", port),
  flags: [
    "--retention-period=2s",
    "--collection-grace-period=1s",
    "--collection-step-interval=5ms",
    "--collection-pass-interval=500ms",
    "--collection-stream-pass-interval=500ms",
    "--backup-scan-interval=1s",
  ],
};
const usNode = await startNode("us-1", { region: "us", ...options });
const euNode = await startNode("eu-1", { region: "eu", ...options });
await processes.waitForMembership([usNode, euNode]);

async function listBackupLayers() {
  const { text } = await sendRequest(`http://127.0.0.1:${port}/backup?list-type=2`);
  return [...text.matchAll(/<Key>(.\/layers\/.*?)<\/Key>/g)].map(([, key]) => key);
}
await requireAdmin(usNode, "PUT", "/databases/template", {});
await requireSql(usNode, "template", [
  "CREATE TABLE t(v)",
  "INSERT INTO t VALUES (randomblob(100000))",
]);
await requireAdmin(usNode, "POST", "/databases/template/sleep", {});
let templateLayers;
await waitUntil(
  async () => (templateLayers = await listBackupLayers()).length > 0,
  20000,
  "the backup has a layer",
);

await requireAdmin(usNode, "PUT", "/databases/tenant", {
  fork_from: { database: "template" },
  primary_region: "eu",
});
await waitUntil(
  async () => (await requireAdmin(euNode, "GET", "/databases/tenant")).data_region === "eu",
  30000,
  "tenant is relocated",
);
await waitForBackup(euNode, "tenant");
if (!IS_CONTROL) {
  await requireAdmin(euNode, "PUT", "/databases/preview", { fork_from: { database: "tenant" } });
  await waitForBackup(euNode, "preview");
}

let [job] = (await requireAdmin(usNode, "DELETE", "/databases/template?purge=true")).jobs;
const startTime = Date.now();
while (job.state === "running" && Date.now() - startTime < PURGE_TIMEOUT_MS) {
  await sleep(500);
  job = await requireAdmin(usNode, "GET", `/jobs/${job.id}`);
}
const remainingLayers = (await listBackupLayers()).filter((key) => templateLayers.includes(key));
reportVerdict(
  job.state !== "succeeded" || remainingLayers.length > 0,
  `after ${Date.now() - startTime} ms the purge is ${job.state} (last_error: ${job.last_error}), and backup_store has ${remainingLayers.length} of its ${templateLayers.length} layers`,
);
