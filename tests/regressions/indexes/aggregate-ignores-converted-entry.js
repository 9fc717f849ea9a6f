// An aggregate reads its argument from the index of a TEXT column with the same expression, and so compares numbers
// as text. CONTROL=1 omits the index.
// Bug id: sql-132.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
await cluster.requireSql(node, "db", [
  "CREATE TABLE t(k, document, x TEXT AS (document ->> 'x'))",
  `INSERT INTO t VALUES (1, '{"x": 9}'), (1, '{"x": 10}')`,
]);
if (!IS_CONTROL) await cluster.requireSql(node, "db", "CREATE INDEX i ON t(k, x)");
const { rows } = await cluster.requireSql(node, "db", [
  "SELECT quote(max(document ->> 'x')) FROM t GROUP BY k",
  "SELECT quote(max(document ->> 'x')) FROM t WHERE k = 1 GROUP BY typeof(document)",
]);
reportVerdict(String(rows.slice(0, 2)) !== "10,10", `maxima: ${rows}`);
