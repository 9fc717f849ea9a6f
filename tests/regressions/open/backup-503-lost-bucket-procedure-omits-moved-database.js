// Database shop is moved from eu to us, and the bucket of eu is destroyed before its data has followed.
// The operator runs the commands of docs/backup.md ("A lost bucket"). CONTROL=1 omits the move.
import {
  formatBucketUrl,
  requireAdmin,
  requireSql,
  runLostBucketProcedure,
  startNode,
  stopNode,
  waitForBackup,
} from "../support/backup_cluster.js";
import { IS_CONTROL, reportVerdict, runPipeline, sleep } from "../support/harness.js";
import * as processes from "../support/serve_processes.js";

const port = await processes.startLocalStore(["us", "eu", "backup"]);
let delaysLayerReads = false;
let isDestroyed = false;
const euPort = await processes.startStoreProxy(port, ({ method, url, forward, respond }) => {
  if (isDestroyed) return respond(404, {}, "<Error><Code>NoSuchBucket</Code></Error>");
  // The copy of a database of gigabytes takes as long.
  if (delaysLayerReads && method === "GET" && url.includes("/layers/")) return;
  forward();
});
const options = {
  stores: { us: formatBucketUrl("us", port), eu: formatBucketUrl("eu", euPort) },
  backupStore: formatBucketUrl("backup", port),
};
const usNode = await startNode("us-1", { region: "us", ...options });
const euNode = await startNode("eu-1", { region: "eu", ...options });
await processes.waitForMembership([usNode, euNode]);
const names = ["blog", "shop"];
for (const name of names) {
  await requireAdmin(euNode, "PUT", `/databases/${name}`, {});
  await requireSql(euNode, name, [
    "CREATE TABLE t(v)",
    "INSERT INTO t VALUES (randomblob(100000))",
  ]);
  await requireAdmin(euNode, "POST", `/databases/${name}/sleep`, {});
  await waitForBackup(euNode, name);
}
await sleep(2000);
delaysLayerReads = true;
if (!IS_CONTROL) {
  const status = await requireAdmin(usNode, "PATCH", "/databases/shop", { primary_region: "us" });
  console.log(`shop: primary_region=${status.primary_region} data_region=${status.data_region}`);
}
await sleep(2000);
isDestroyed = true;
await stopNode(euNode);

const results = await runLostBucketProcedure(usNode, "-restored");
const missingNames = [];
for (const name of names) {
  const [original, restored] = await Promise.all(
    [name, `${name}-restored`].map((candidate) =>
      runPipeline(usNode, candidate, "SELECT length(v) FROM t"),
    ),
  );
  console.log(
    `${name}: ${original.status} ${original.text.slice(0, 160)}\n${name}-restored: ${restored.status}`,
  );
  if (original.status !== 200 && restored.status !== 200) missingNames.push(name);
}
reportVerdict(
  missingNames.length > 0 && results.every(({ status }) => status === 0),
  `the steps exit with ${results.map(({ status }) => status)}; lost and not restored: [${missingNames}]`,
);
