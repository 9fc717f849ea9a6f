// A row value comparison with COLLATE in its second element searches a BINARY index for its first, NOCASE column.
// CONTROL=1 creates no index.
// Bug id: sql-73.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
await cluster.requireSql(node, "db", [
  "CREATE TABLE t(a TEXT COLLATE NOCASE, b TEXT)",
  "INSERT INTO t VALUES ('B', 'x')",
  ...(IS_CONTROL ? [] : ["CREATE INDEX t_a ON t(a COLLATE BINARY)"]),
]);
const query = "SELECT count(*) FROM t WHERE (a, b) > ('a', 'x' COLLATE NOCASE)";
const { rows } = await cluster.requireSql(node, "db", query);
reportVerdict(String(rows[0]) !== "1", `row count: ${rows[0]}; expected 1`);
