// An UPDATE of another column computes a different value for a STORED column, and does not update its index.
// CONTROL=1 updates no row.
// Bug id: sql-91.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
await cluster.requireSql(node, "db", [
  "CREATE TABLE t(a, b, g AS (json_array(a)) STORED)",
  "CREATE INDEX i ON t(g)",
  "INSERT INTO t VALUES (json_array(1), 0)",
  `UPDATE t SET b = 1 WHERE ${!IS_CONTROL}`,
]);
const { rows } = await cluster.requireSql(node, "db", [
  "SELECT g FROM t INDEXED BY i",
  "SELECT g FROM t NOT INDEXED",
]);
const { status } = await cluster.sendAdmin(node, "POST", "/databases/db/verify", {});
reportVerdict(
  String(rows[0]) !== String(rows[1]) || status !== 200,
  `indexed: ${rows[0]}; scanned: ${rows[1]}; verify: ${status}`,
);
