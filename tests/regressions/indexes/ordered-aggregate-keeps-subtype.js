// An aggregate whose argument and ORDER BY are the same indexed JSON expression returns strings instead of nested JSON. CONTROL=1 omits the index.
// Bug id: sql-130.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
await cluster.requireSql(node, "db", ["CREATE TABLE t(k, a)", "INSERT INTO t VALUES (1, 4)"]);
if (!IS_CONTROL) await cluster.requireSql(node, "db", "CREATE INDEX i ON t(k, json_array(a))");
const { rows } = await cluster.requireSql(
  node,
  "db",
  "SELECT json_group_array(json_array(a) ORDER BY json_array(a)) FROM t WHERE k = 1",
);
reportVerdict(String(rows[0]) !== "[[4]]", String(rows[0]));
