// While the format level is held, GLOB must match the same BLOBs through an index, in a scan and in a DELETE.
// CONTROL=1 runs the previous release instead.
// Bug id: sql-20.
import { IS_CONTROL, PREVIOUS_WAKEDB, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode(
  "a",
  "us",
  IS_CONTROL ? { binary: PREVIOUS_WAKEDB } : { settings: { max_format_level: 3 } },
);
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
await cluster.requireSql(node, "db", [
  "CREATE TABLE files(path TEXT UNIQUE, size)",
  "INSERT INTO files VALUES ('tmp/a', 1), (CAST('tmp/b' AS BLOB), 2), ('c', 3)",
]);
const { rows } = await cluster.requireSql(node, "db", [
  "SELECT count(size) FROM files WHERE path GLOB 'tmp/*'",
  "SELECT count(size) FROM files NOT INDEXED WHERE path GLOB 'tmp/*'",
  "DELETE FROM files WHERE path GLOB 'tmp/*'",
  "SELECT changes()",
]);
const [indexedCount, scannedCount, deletedCount] = [0, 1, 3].map((index) => rows[index][0][0]);
reportVerdict(
  indexedCount !== scannedCount || deletedCount !== scannedCount,
  `index ${indexedCount} rows, scan ${scannedCount}, DELETE ${deletedCount}`,
);
