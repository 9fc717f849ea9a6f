// DROP TABLE skips the rebuild of stale indexes, but first deletes the rows of a table that a foreign
// key references. It fails with SQLITE_CORRUPT on every attempt. CONTROL=1 writes first.
// Bug id: sql-31.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { loadFixture } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
await loadFixture(cluster, "drop-table-survives-stale-index", async (node) => {
  await cluster.requireAdmin(node, "PUT", "/databases/db", {});
  await cluster.requireSql(node, "db", [
    "CREATE TABLE files(id INTEGER PRIMARY KEY, parent_id REFERENCES files, path)",
    "CREATE INDEX temporary_files ON files(parent_id) WHERE path LIKE 'tmp/%'",
    "INSERT INTO files VALUES (1, NULL, CAST('tmp/a' AS BLOB))",
  ]);
});
const node = await cluster.addNode("a", "us");
if (IS_CONTROL) await cluster.requireSql(node, "db", ["BEGIN IMMEDIATE", "COMMIT"]);
const results = [];
for (let attempt = 0; attempt < 3; attempt++) {
  const { errors, status } = await cluster.runSql(node, "db", "DROP TABLE IF EXISTS files");
  results.push(errors[0]?.code ?? status);
}
reportVerdict(
  results.some((result) => result !== 200),
  `results of DROP TABLE: ${results}`,
);
