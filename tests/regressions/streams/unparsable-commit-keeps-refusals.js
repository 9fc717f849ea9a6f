// A COMMIT with a syntax error ends the refusals after a failed BEGIN. CONTROL=1 omits that COMMIT.
// Bug id: sql-121.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
await cluster.requireSql(node, "db", "CREATE TABLE t(a)");
const commit = IS_CONTROL ? [] : ["COMMIT TRANSACTION 1"];
await cluster.runSql(node, "db", [
  "BEGIN UNKNOWN",
  ...commit,
  "INSERT INTO t VALUES (1)",
  "ROLLBACK",
]);
const { rows } = await cluster.requireSql(node, "db", "SELECT count(*) FROM t");
reportVerdict(String(rows[0]) !== "0", `${rows[0]} rows after ROLLBACK`);
