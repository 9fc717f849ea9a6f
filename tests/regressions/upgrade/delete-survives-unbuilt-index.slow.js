// The rebuild of a stale index reaches max_size_bytes. A DELETE, which would free space, then fails
// with SQLITE_CORRUPT, also after the limit is raised. CONTROL=1 restarts the previous release.
// Bug id: sql-21.
import {
  IS_CONTROL,
  PREVIOUS_WAKEDB,
  reportVerdict,
  waitUntil,
  WAKEDB,
} from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us", { binary: PREVIOUS_WAKEDB });
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
const { rows } = await cluster.requireSql(node, "db", [
  "CREATE TABLE files(id INTEGER PRIMARY KEY, owner, path)",
  "CREATE INDEX temporary_files ON files(owner) WHERE path LIKE 'tmp/%'",
  `WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 20000)
   INSERT INTO files SELECT i, i, CAST('tmp/' || i AS BLOB) FROM s`,
  "PRAGMA page_count",
]);
const sizeBytes = rows[3][0][0] * 4096;
const setSizeLimit = (limitBytes) =>
  cluster.requireAdmin(node, "PATCH", "/databases/db", { max_size_bytes: limitBytes });
await setSizeLimit(sizeBytes + 65536);
await cluster.stopNode(node);
if (!IS_CONTROL) node.binary = WAKEDB;
await cluster.startNode(node);
if (!IS_CONTROL)
  await waitUntil(async () => (await cluster.readFormatLevel(node)) >= 3, 30000, "format level 3");

const deleteRow = async (id) => {
  const { errors, status } = await cluster.runSql(node, "db", `DELETE FROM files WHERE id = ${id}`);
  return errors[0]?.code ?? status;
};
const resultAtLimit = await deleteRow(1);
await setSizeLimit(100 * sizeBytes);
const resultAboveLimit = await deleteRow(2);
reportVerdict(
  resultAtLimit !== 200 || resultAboveLimit !== 200,
  `DELETE near the size limit: ${resultAtLimit}; after the limit was raised: ${resultAboveLimit}`,
);
