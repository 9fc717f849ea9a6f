// The format level rises while a stream has a temporary index that applies LIKE to a BLOB.
// The index then misses the row. CONTROL=1 keeps the previous release in the cluster.
// Bug id: sql-26.
import {
  IS_CONTROL,
  PREVIOUS_WAKEDB,
  reportVerdict,
  waitUntil,
  WAKEDB,
} from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const lastNode = await cluster.addNode("a", "us", { binary: PREVIOUS_WAKEDB });
const node = await cluster.addNode("b", "us");
await cluster.stopNode(lastNode);
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
const { baton } = await cluster.requireSql(
  node,
  "db",
  [
    "CREATE TEMP TABLE files(owner, path)",
    "CREATE INDEX temporary_files ON files(owner) WHERE path LIKE 'tmp/%'",
    "INSERT INTO files VALUES (1, CAST('tmp/b' AS BLOB))",
  ],
  { keepOpen: true },
);
if (!IS_CONTROL) lastNode.binary = WAKEDB;
await cluster.startNode(lastNode);
if (!IS_CONTROL)
  await waitUntil(async () => (await cluster.readFormatLevel(node)) >= 4, 30000, "format level 4");
const condition = "WHERE owner = 1 AND path LIKE 'tmp/%'";
const { status, text, rows, errors } = await cluster.runSql(
  node,
  "db",
  [
    `SELECT count(*) FROM files ${condition}`,
    `SELECT count(*) FROM files NOT INDEXED ${condition}`,
    "DELETE FROM files WHERE rowid = 1",
  ],
  { baton },
);
if (status !== 200) reportVerdict(!text.includes("STREAM_EXPIRED"), `${status} ${text}`);
const [indexedCount, scannedCount] = rows.flat(2);
reportVerdict(
  indexedCount !== scannedCount || Boolean(errors[2]),
  `index ${indexedCount} rows, scan ${scannedCount}; DELETE: ${errors[2]?.code ?? "ok"}`,
);
