// The statements behind a failed outermost SAVEPOINT autocommit. CONTROL=1 fails a BEGIN.
// Bug id: sql-76.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
await cluster.requireSql(node, "db", "CREATE TABLE t(a)");
const begin = IS_CONTROL ? "BEGIN UNKNOWN" : "SAVEPOINT step-1";
await cluster.runSql(node, "db", [begin, "INSERT INTO t VALUES (1)", "ROLLBACK"]);
const { rows } = await cluster.requireSql(node, "db", "SELECT count(*) FROM t");
reportVerdict(String(rows[0]) !== "0", `${rows[0]} rows after ROLLBACK`);
