// Statements autocommit behind a sequence that fails before its BEGIN. CONTROL=1 puts the BEGIN first.
// Bug id: sql-124.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
await cluster.requireSql(node, "db", "CREATE TABLE t(a)");
const sql = `${IS_CONTROL ? "" : "SELECT 1;"} BEGIN;\0`;
await cluster.runSql(node, "db", [
  { type: "sequence", sql },
  "INSERT INTO t VALUES (1)",
  "ROLLBACK",
]);
const { rows } = await cluster.requireSql(node, "db", "SELECT count(*) FROM t");
reportVerdict(String(rows[0]) !== "0", `${rows[0]} rows after ROLLBACK`);
