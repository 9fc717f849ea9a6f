// The new release writes to a database whose index applies LIKE to a BLOB. After a rollback, queries must miss no rows.
// CONTROL=1 restarts the previous release instead.
// Bug id: ops-23.
import { IS_CONTROL, PREVIOUS_WAKEDB, reportVerdict, WAKEDB } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us", { binary: PREVIOUS_WAKEDB });
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
await cluster.requireSql(node, "db", [
  "CREATE TABLE other(x)",
  "CREATE TABLE files(owner, path)",
  "CREATE INDEX visible ON files(owner) WHERE path NOT LIKE 'tmp/%'",
  "INSERT INTO files VALUES (1, 'a'), (1, CAST('tmp/b' AS BLOB))",
]);
await cluster.stopNode(node);
if (!IS_CONTROL) Object.assign(node, { binary: WAKEDB, settings: { max_format_level: 3 } });
await cluster.startNode(node);
await cluster.requireSql(node, "db", "INSERT INTO other VALUES (1)");
await cluster.stopNode(node);
await cluster.startNode(Object.assign(node, { binary: PREVIOUS_WAKEDB, settings: {} }));
const condition = "WHERE owner = 1 AND path NOT LIKE 'tmp/%'";
const { rows } = await cluster.requireSql(node, "db", [
  `SELECT count(*) FROM files ${condition}`,
  `SELECT count(*) FROM files NOT INDEXED ${condition}`,
  "PRAGMA integrity_check",
]);
const [indexedCount, scannedCount, integrity] = rows.flat(2);
reportVerdict(
  indexedCount !== scannedCount,
  `index ${indexedCount} rows, scan ${scannedCount}; integrity_check: ${integrity}`,
);
