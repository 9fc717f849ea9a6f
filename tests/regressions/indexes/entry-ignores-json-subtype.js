// INSERT computes an index entry from a value with the JSON subtype, which the stored row lacks.
// CONTROL=1 generates plain text.
// Bug id: sql-90.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
await cluster.requireSql(node, "db", [
  `CREATE TABLE t(a, g AS (${IS_CONTROL ? "quote" : "json_array"}(a)) STORED)`,
  "CREATE INDEX i ON t(json_array(g))",
  "INSERT INTO t VALUES (1)",
]);
const { rows } = await cluster.requireSql(node, "db", [
  "SELECT json_array(g) FROM t INDEXED BY i",
  "SELECT json_array(g) FROM t NOT INDEXED",
]);
const { status } = await cluster.sendAdmin(node, "POST", "/databases/db/verify", {});
reportVerdict(
  String(rows[0]) !== String(rows[1]) || status !== 200,
  `indexed: ${rows[0]}; scanned: ${rows[1]}; verify: ${status}`,
);
