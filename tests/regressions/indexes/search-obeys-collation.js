// SQLite searches a BINARY index for a NOCASE comparison: through an equality of two columns, and for IN with a
// subquery. CONTROL=1 creates no index.
// Bug id: sql-46.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
await cluster.requireSql(node, "db", [
  "CREATE TABLE t(a TEXT COLLATE NOCASE)",
  "CREATE TABLE u(a TEXT COLLATE NOCASE, b TEXT)",
  "INSERT INTO t VALUES ('c')",
  "INSERT INTO u VALUES ('c', 'c'), ('C', 'C')",
  ...(IS_CONTROL ? [] : ["CREATE INDEX u_a ON u(a COLLATE BINARY)", "CREATE INDEX u_b ON u(b)"]),
]);
const { rows } = await cluster.requireSql(node, "db", [
  "SELECT count(*) FROM t, u WHERE t.a = u.a AND t.a COLLATE BINARY > 'b'",
  "SELECT count(*) FROM t, u WHERE t.a = u.a AND t.a COLLATE BINARY = 'c'",
  "SELECT count(*) FROM u WHERE b IN (SELECT a COLLATE NOCASE FROM t)",
]);
const { rows: plans } = await cluster.requireSql(node, "db", [
  "CREATE INDEX u_nocase ON u(a)",
  "EXPLAIN QUERY PLAN SELECT 1 FROM u CROSS JOIN t WHERE t.a = u.a AND t.a = 'c'",
  "EXPLAIN QUERY PLAN SELECT 1 FROM u WHERE a IN (SELECT a FROM t)",
]);
const usesIndex = plans.slice(1, 3).every((plan) => /SEARCH u .*u_nocase/.test(String(plan)));
reportVerdict(
  String(rows.slice(0, 3)) !== "2,2,2" || !usesIndex,
  `row counts: ${rows}; expected 2,2,2; uses a NOCASE index: ${usesIndex}`,
);
