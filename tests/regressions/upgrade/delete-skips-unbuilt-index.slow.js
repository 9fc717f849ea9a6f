// For each entry that an unbuilt index on an expression lacks, DELETE scans the whole index, and so
// times out when it should free space. CONTROL=1 leaves room for the rebuild.
// Bug id: sql-35.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { buildSchemaEdit, importWithStaleIndexes } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us", { settings: { write_statement_timeout: "5s" } });
await importWithStaleIndexes(cluster, node, "db", [
  "CREATE TABLE files(id INTEGER PRIMARY KEY, owner, path)",
  "CREATE INDEX temporary_files ON files(lower(owner)) WHERE path LIKE 'tmp/%' AND path < zeroblob(0)",
  `WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 200000)
   INSERT INTO files SELECT i, i, iif(i % 2, 'tmp/' || i, CAST('tmp/' || i AS BLOB)) FROM s`,
  // Like release 0.2.0, the index omits the BLOBs.
  ...buildSchemaEdit(" AND path < zeroblob(0)", ""),
]);
const { rows } = await cluster.requireSql(node, "db", "PRAGMA page_count");
const sizeBytes = rows[0][0][0] * 4096;
await cluster.requireAdmin(node, "PATCH", "/databases/db", {
  max_size_bytes: IS_CONTROL ? 100 * sizeBytes : sizeBytes + 8192,
});
await cluster.requireSql(node, "db", ["BEGIN IMMEDIATE", "COMMIT"]);
const startTimeMs = Date.now();
const { errors, status } = await cluster.runSql(node, "db", "DELETE FROM files WHERE id <= 20000");
const result = errors[0]?.code ?? status;
reportVerdict(
  result !== 200,
  `DELETE of 20,000 rows: ${result} after ${Date.now() - startTimeMs} ms`,
);
