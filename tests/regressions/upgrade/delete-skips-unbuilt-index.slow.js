// For each entry that an unbuilt index on an expression lacks, DELETE scans the whole index, and so
// times out when it should free space. CONTROL=1 leaves room for the rebuild.
// Bug id: sql-35.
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
  "CREATE INDEX temporary_files ON files(lower(owner)) WHERE path LIKE 'tmp/%'",
  `WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 200000)
   INSERT INTO files SELECT i, i, iif(i % 2, 'tmp/' || i, CAST('tmp/' || i AS BLOB)) FROM s`,
  "PRAGMA page_count",
]);
const sizeBytes = rows[3][0][0] * 4096;
await cluster.requireAdmin(node, "PATCH", "/databases/db", {
  max_size_bytes: IS_CONTROL ? 100 * sizeBytes : sizeBytes + 8192,
});
node.settings = { write_statement_timeout: "5s" };
await cluster.stopNode(node);
await cluster.startNode(Object.assign(node, { binary: WAKEDB }));
await waitUntil(async () => (await cluster.readFormatLevel(node)) >= 3, 30000, "format level 3");
await cluster.requireSql(node, "db", ["BEGIN IMMEDIATE", "COMMIT"]);
const startTimeMs = Date.now();
const { errors, status } = await cluster.runSql(node, "db", "DELETE FROM files WHERE id <= 20000");
const result = errors[0]?.code ?? status;
reportVerdict(
  result !== 200,
  `DELETE of 20,000 rows: ${result} after ${Date.now() - startTimeMs} ms`,
);
