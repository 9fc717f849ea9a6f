// A backup_store that ignores conditions, or that is another bucket of the cluster under a second endpoint, must get no
// backup, also if it answers only after the node's start. CONTROL=1 uses suitable buckets, which must get one.
import { listKeys, stopNode } from "../support/backup_cluster.js";
import { IS_CONTROL, reportVerdict, waitUntil } from "../support/harness.js";
import {
  requireStatus,
  sendAdminRequest,
  startLocalStore,
  startNode,
  startStoreProxy,
} from "../support/serve_processes.js";

const CASES = [
  { name: "ignored-conditions", bucket: "backup", error: /ignores|concurrent PUTs/ },
  { name: "store-alias", bucket: "wakedb", error: /a cluster uses this bucket/ },
  { name: "region-alias", bucket: "eu", error: /a cluster uses this bucket/ },
  { name: "suitable", bucket: "backup" },
];
const port = await startLocalStore(["wakedb", "eu", "backup"]);
const problems = [];

async function checkCase({ name, bucket, error }, isLate) {
  if (IS_CONTROL) [bucket, error] = ["backup", undefined];
  let isUnavailable = isLate;
  const proxyPort = await startStoreProxy(port, ({ headers, forward, respond }) => {
    if (isUnavailable) return respond(503, {}, "<Error><Code>ServiceUnavailable</Code></Error>");
    if (error && name === "ignored-conditions")
      for (const header of ["if-match", "if-none-match"]) delete headers[header];
    forward();
  });
  const id = `${name}-${isLate ? "late" : "early"}`;
  const prefix = bucket === "backup" ? `/${id}` : "";
  const node = await startNode(id, port, {
    region: "eu",
    flags: [
      "--region-store=eu=s3://eu",
      `--backup-store=s3://${bucket}${prefix}?endpoint=http://127.0.0.1:${proxyPort}`,
    ],
  });
  const hasBackup = async () =>
    (await listKeys(port, bucket, new RegExp(`/backup-names/${id}/`))).length > 0;
  if (node.child.exitCode === null) {
    requireStatus(await sendAdminRequest(node, "PUT", `databases/${id}`, {}), 201);
    isUnavailable = false;
    await waitUntil(
      async () => node.readLog().includes("backup_store_refused") || (await hasBackup()),
      120000,
      `${id} has a backup or refuses the bucket`,
    );
  }
  if (error ? !error.test(node.readLog()) || (await hasBackup()) : !(await hasBackup()))
    problems.push(`${id} ${error ? "is not refused" : "has no backup"}`);
  await stopNode(node);
}

for (const testCase of CASES) for (const isLate of [false, true]) await checkCase(testCase, isLate);
reportVerdict(
  problems.length > 0,
  problems.join("; ") || "only the suitable buckets have a backup",
);
