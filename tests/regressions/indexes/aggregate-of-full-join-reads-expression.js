// An aggregate reads NULL for an indexed expression in the unmatched rows of a FULL JOIN. CONTROL=1 omits the index.
// Bug id: sql-120.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
await cluster.requireSql(node, "db", [
  "CREATE TABLE t(k, a, b)",
  "CREATE TABLE u(x)",
  "INSERT INTO t VALUES (1, 10, 20), (2, 30, 40)",
]);
if (!IS_CONTROL) await cluster.requireSql(node, "db", "CREATE INDEX i ON t(k, a + b)");
const { rows } = await cluster.requireSql(
  node,
  "db",
  "SELECT sum(a + b) FROM u FULL JOIN t ON x = k GROUP BY k",
);
reportVerdict(String(rows[0]) !== "30,70", JSON.stringify(rows[0]));
