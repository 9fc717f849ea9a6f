// A database is restricted to eu during its first copy to a backup_store in us, whose PUTs of layers take 1 s.
// CONTROL=1 restricts it after that copy. TRIGGER=disable sets "backup": false instead.
import {
  formatBucketUrl,
  listKeys,
  requireAdmin,
  requireSql,
  startNode,
  waitForBackup,
} from "../support/backup_cluster.js";
import { IS_CONTROL, reportVerdict, sleep, waitUntil } from "../support/harness.js";
import * as processes from "../support/serve_processes.js";

const ERASURE_TIMEOUT_MS = 45000;
const port = await processes.startLocalStore(["eu", "backup"]);
const putStartTimes = [];
const backupPort = await processes.startStoreProxy(port, ({ method, url, forward }) => {
  if (method !== "PUT" || !url.includes("/layers/")) return forward();
  putStartTimes.push(Date.now());
  setTimeout(forward, 1000);
});
// The smallest memory_limit gives layers of 4 MiB, so 100 MB take as many PUTs as a large database.
const node = await startNode("eu-1", {
  region: "eu",
  stores: { eu: formatBucketUrl("eu", port) },
  backupStore: formatBucketUrl("backup", backupPort),
  flags: ["--backup-region=us"],
  memoryLimit: "256MiB",
});
await requireAdmin(node, "PUT", "/databases/clinic", {});
await requireSql(node, "clinic", [
  "CREATE TABLE t(v)",
  "INSERT INTO t SELECT randomblob(100000) FROM generate_series(1, 1000)",
]);
await waitUntil(() => putStartTimes.length > 3, 20000, "the copy has started");
if (IS_CONTROL) await waitForBackup(node, "clinic");

await requireAdmin(
  node,
  "PATCH",
  "/databases/clinic",
  process.env.TRIGGER === "disable" ? { backup: false } : { allowed_regions: ["eu"] },
);
const restrictionTime = Date.now();
await sleep(ERASURE_TIMEOUT_MS);
const { backup_status: status, layer_count: layerCount } = await requireAdmin(
  node,
  "GET",
  "/databases/clinic",
);
const layers = await listKeys(port, "backup", /\/layers\//);
const latePutCount = putStartTimes.filter((time) => time > restrictionTime).length;
reportVerdict(
  layers.length > 0,
  `state=${status.state}; ${latePutCount} PUTs of layers started after the response; after ${ERASURE_TIMEOUT_MS} ms backup_store has ${layers.length} of ${layerCount} layers`,
);
