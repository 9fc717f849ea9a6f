// INSERT ... SELECT * copies the entries of an unbuilt index to a temporary index, which queries use.
// CONTROL=1 leaves room for the rebuild.
// Bug id: sql-32.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { loadFixture } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
await loadFixture(
  cluster,
  "copy-ignores-unbuilt-index",
  async (node) => {
    await cluster.requireAdmin(node, "PUT", "/databases/db", {});
    const { rows } = await cluster.requireSql(node, "db", [
      "CREATE TABLE files(id INTEGER PRIMARY KEY, owner, path)",
      "CREATE INDEX temporary_files ON files(owner) WHERE path LIKE 'tmp/%'",
      `WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 5000)
   INSERT INTO files SELECT i, i, CAST('tmp/' || i AS BLOB) FROM s`,
      "PRAGMA page_count",
    ]);
    const sizeBytes = rows[3][0][0] * 4096;
    await cluster.requireAdmin(node, "PATCH", "/databases/db", {
      max_size_bytes: IS_CONTROL ? 100 * sizeBytes : sizeBytes + 8192,
    });
  },
  { usesCurrentRelease: IS_CONTROL },
);
const node = await cluster.addNode("a", "us");
const condition = "WHERE owner > 0 AND path LIKE 'tmp/%'";
const response = await cluster.requireSql(node, "db", [
  "CREATE TEMP TABLE copy(id INTEGER PRIMARY KEY, owner, path)",
  "CREATE INDEX copied_files ON copy(owner) WHERE path LIKE 'tmp/%'",
  "INSERT INTO copy SELECT * FROM files",
  `SELECT count(*) FROM copy ${condition}`,
  `SELECT count(*) FROM copy NOT INDEXED ${condition}`,
]);
const [indexedCount, scannedCount] = response.rows.flat(2);
reportVerdict(indexedCount !== scannedCount, `index ${indexedCount} rows, scan ${scannedCount}`);
