// ORDER BY returns a whole number in a virtual REAL column as an INTEGER. CONTROL=1 stores the column.
// Bug id: sql-123.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
await cluster.requireSql(node, "db", [
  `CREATE TABLE t(a, g REAL AS (a + 1) ${IS_CONTROL ? "STORED" : "VIRTUAL"})`,
  "INSERT INTO t VALUES (2)",
]);
const { text } = await cluster.requireSql(node, "db", "SELECT g FROM t ORDER BY a");
const value = JSON.parse(text).results[0].response.result.rows[0][0];
reportVerdict(value.type !== "float", JSON.stringify(value));
