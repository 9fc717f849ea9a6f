// An indexed virtual column loses its JSON subtype as an aggregate's argument, and through a view.
// CONTROL=1 indexes its input.
// Bug id: sql-106.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
const { rows } = await cluster.requireSql(node, "db", [
  "CREATE TABLE t (a, g AS (json_array(a)))",
  `CREATE INDEX i ON t (${IS_CONTROL ? "a" : "g"})`,
  "CREATE VIEW v AS SELECT g FROM t WHERE g > ''",
  "INSERT INTO t VALUES (1)",
  "SELECT json_group_array(g) FROM t WHERE g > ''",
  "SELECT json_array(g) FROM v",
]);
reportVerdict(
  String(rows.slice(4, 6)) !== "[[1]],[[1]]",
  `aggregate: ${rows[4]}; view: ${rows[5]}; expected [[1]]`,
);
