// The rebuild of a stale index reaches max_size_bytes. A DELETE, which would free space, then fails
// with SQLITE_CORRUPT, also after the limit is raised. CONTROL=1 leaves room for the rebuild.
// Bug id: sql-21.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { buildSchemaEdit, importWithStaleIndexes } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await importWithStaleIndexes(cluster, node, "db", [
  "CREATE TABLE files(id INTEGER PRIMARY KEY, owner, path)",
  "CREATE INDEX temporary_files ON files(owner) WHERE path LIKE 'tmp/%' AND path < zeroblob(0)",
  `WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 20000)
   INSERT INTO files SELECT i, i, CAST('tmp/' || i AS BLOB) FROM s`,
  // Like release 0.2.0, the index omits the BLOBs.
  ...buildSchemaEdit(" AND path < zeroblob(0)", ""),
]);
const { rows } = await cluster.requireSql(node, "db", "PRAGMA page_count");
const sizeBytes = rows[0][0][0] * 4096;
const setSizeLimit = (limitBytes) =>
  cluster.requireAdmin(node, "PATCH", "/databases/db", { max_size_bytes: limitBytes });
await setSizeLimit(IS_CONTROL ? 100 * sizeBytes : sizeBytes + 65536);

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
