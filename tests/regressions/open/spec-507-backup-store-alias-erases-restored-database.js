// backup_store names the bucket of `store` through a second endpoint. CONTROL=1 names another bucket.
import { once } from "node:events";

import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import {
  requireStatus,
  runPipeline,
  sendAdminRequest,
  startLocalStore,
  startNode,
  waitUntil,
} from "../support/serve_processes.js";

const COLLECTION_WAIT_MS = 8000;
const storePort = await startLocalStore(["wakedb", "backup"]);
const flags = [
  `--backup-store=s3://${IS_CONTROL ? "backup" : "wakedb"}?endpoint=http://localhost:${storePort}`,
  "--collection-step-interval=5ms",
  "--collection-pass-interval=1s",
  "--collection-stream-pass-interval=1s",
];
let node = await startNode("us-1", storePort, { flags });
if (node.child.exitCode !== null) {
  if (IS_CONTROL || !node.readLog().includes("backup_store")) throw new Error(node.readLog());
  reportVerdict(false, "the node refuses this backup_store");
}
const getStatus = async (name) => (await sendAdminRequest(node, "GET", `databases/${name}`)).json;
const dropCache = (name) =>
  sendAdminRequest(node, "POST", `databases/${name}/sleep`, { drop_cache: true });

requireStatus(await sendAdminRequest(node, "PUT", "databases/shop", {}), 201);
// The restored database has no wake pack of these rows, so a scan needs its layers.
const fillSql = "CREATE TABLE t AS SELECT randomblob(3000) AS a FROM generate_series(1, 2000)";
requireStatus(await runPipeline(node, "shop", [fillSql]), 200);
requireStatus(await dropCache("shop"), 200);
await waitUntil("the backup is current", async () => {
  const { token, backup_status: backup } = await getStatus("shop");
  return backup.state === "active" && backup.token === token;
});
const restoreBody = { from_backup: { database: "shop" } };
requireStatus(await sendAdminRequest(node, "PUT", "databases/restored", restoreBody), 201);
requireStatus(await runPipeline(node, "restored", ["INSERT INTO t VALUES (2)"]), 200);
requireStatus(await dropCache("restored"), 200);
await sleep(COLLECTION_WAIT_MS);
// The process that restored the database still knows the layers' keys in backup_store.
node.child.kill("SIGTERM");
await once(node.child, "exit");
node = await startNode("us-1", storePort, { flags });

const read = await runPipeline(node, "restored", ["SELECT count(hex(a)) FROM t"]);
const verification = await sendAdminRequest(node, "POST", "databases/restored/verify");
reportVerdict(
  read.rows?.[0][0] !== "2001" || verification.status !== 200,
  `verify got ${verification.status}, and a scan ${read.status} ${read.rows ?? read.text.slice(0, 200)}`,
);
