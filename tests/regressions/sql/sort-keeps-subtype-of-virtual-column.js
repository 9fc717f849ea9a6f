// A virtual column loses its JSON subtype in the sort of a GROUP BY, so json_group_array() quotes it
// unless an index replaces that sort. CONTROL=1 passes it through json().
// Bug id: sql-95.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
await cluster.requireSql(node, "db", [
  "CREATE TABLE t(a, g AS (json_array(a)))",
  "CREATE INDEX i ON t(a)",
  "INSERT INTO t VALUES (1)",
]);
const { rows } = await cluster.requireSql(
  node,
  "db",
  ["INDEXED BY i", "NOT INDEXED"].map(
    (plan) => `SELECT json_group_array(${IS_CONTROL ? "json(g)" : "g"}) FROM t ${plan} GROUP BY a`,
  ),
);
reportVerdict(String(rows[0]) !== String(rows[1]), `indexed: ${rows[0]}; sorted: ${rows[1]}`);
