// backup_store is behind a proxy that removes If-Match and If-None-Match, and that delays one PUT of
// a backup's record beyond its retry. CONTROL=1 keeps the conditions, and still delays that PUT.
import { once } from "node:events";

import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import {
  requireStatus,
  runPipeline,
  sendAdminRequest,
  startLocalStore,
  startNode,
  startStoreProxy,
  waitUntil,
} from "../support/serve_processes.js";

const ROW_COUNT = 20;
const storePort = await startLocalStore(["wakedb", "backup"]);
let delaysNextRecord = false;
let sendDelayedRequest;
const proxyPort = await startStoreProxy(storePort, ({ method, url, headers, forward }) => {
  if (!IS_CONTROL) for (const name of ["if-match", "if-none-match"]) delete headers[name];
  if (!delaysNextRecord || method !== "PUT" || !url.includes("/backups/")) return forward();
  delaysNextRecord = false;
  sendDelayedRequest = () => forward({ dropsResponse: true });
});
const flags = ["--backup-store", `s3://backup?endpoint=http://127.0.0.1:${proxyPort}`];
let node = await startNode("us-1", storePort, { flags });
if (node.child.exitCode !== null) {
  if (IS_CONTROL || !/ignores|concurrent PUTs/.test(node.readLog()))
    throw new Error(node.readLog());
  reportVerdict(false, "the node refuses this backup_store");
}

const getStatus = async () => (await sendAdminRequest(node, "GET", "databases/shop")).json;
async function waitForBackup() {
  for (const deadline = Date.now() + 30000; Date.now() < deadline; await sleep(100)) {
    const { token, backup_status: backup } = await getStatus();
    if (backup.state === "active" && backup.token === token) return;
  }
  if (IS_CONTROL) throw new Error(`the backup is not active: ${node.readLog()}`);
  reportVerdict(false, "the node reports no backup in this backup_store");
}

requireStatus(await sendAdminRequest(node, "PUT", "databases/shop", {}), 201);
requireStatus(await runPipeline(node, "shop", ["CREATE TABLE t(a)"]), 200);
await waitForBackup();
delaysNextRecord = true;
requireStatus(await sendAdminRequest(node, "POST", "databases/shop/sleep", {}), 200);
await waitUntil("a PUT of the record is delayed", () => sendDelayedRequest !== undefined);

// The next process has another backup log, which the delayed record does not name.
node.child.kill("SIGTERM");
await once(node.child, "exit");
node = await startNode("us-1", storePort, { flags });
for (let index = 0; index < ROW_COUNT; ++index)
  requireStatus(await runPipeline(node, "shop", [`INSERT INTO t VALUES (${index})`]), 200);
await waitForBackup();
const delayedStatus = await sendDelayedRequest();
const { backup_status: backup } = await getStatus();
const restoreBody = { from_backup: { database: "shop" } };
requireStatus(await sendAdminRequest(node, "PUT", "databases/restored", restoreBody), 201);
const { rows } = await runPipeline(node, "restored", ["SELECT count(*) FROM t"]);
reportVerdict(
  Number(rows[0][0]) !== ROW_COUNT,
  `the delayed PUT got ${delayedStatus}; the backup is ${backup.state} with lag_ms ${backup.lag_ms}, and its restore has ${rows[0][0]} of ${ROW_COUNT} rows`,
);
