// SQLite converts an OR of equalities to IN, which takes the collation of the other operand, and searches an index
// with it. The join then omits rows, or returns rows that do not match. CONTROL=1 creates no index.
// Bug id: sql-72.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
await cluster.requireSql(node, "db", [
  "CREATE TABLE t(a TEXT COLLATE NOCASE, b TEXT COLLATE NOCASE)",
  "CREATE TABLE u(a TEXT, b TEXT)",
  "INSERT INTO t VALUES ('ann', 'x')",
  "INSERT INTO u VALUES ('Ann', 'y')",
  ...(IS_CONTROL ? [] : ["CREATE INDEX t_a ON t(a)", "CREATE INDEX u_a ON u(a)"]),
]);
const { rows } = await cluster.requireSql(node, "db", [
  "SELECT count(*) FROM t JOIN u ON t.a = u.a OR t.b = u.a",
  "SELECT count(*) FROM u JOIN t ON u.a = t.a OR u.b = t.a",
]);
const rowCounts = String(rows.slice(0, 2));
reportVerdict(rowCounts !== "1,0", `row counts: ${rowCounts}; expected 1,0`);
