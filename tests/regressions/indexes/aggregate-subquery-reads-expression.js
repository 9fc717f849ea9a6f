// A subquery in an aggregate reads NULL for an indexed expression if GROUP BY sorts. CONTROL=1 omits the index.
// Bug id: sql-120.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
await cluster.requireSql(node, "db", [
  "CREATE TABLE t(k, a, b)",
  "INSERT INTO t VALUES (1, 10, 20), (1, 30, 40)",
]);
if (!IS_CONTROL) await cluster.requireSql(node, "db", "CREATE INDEX i ON t(k, a + b)");
const { rows } = await cluster.requireSql(
  node,
  "db",
  "SELECT sum((SELECT a + b)) FROM t WHERE k = 1 GROUP BY a",
);
reportVerdict(String(rows[0]) !== "30,70", JSON.stringify(rows[0]));
