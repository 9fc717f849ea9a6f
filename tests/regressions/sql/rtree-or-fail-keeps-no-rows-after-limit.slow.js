// The rest of sql-94: in a transaction, INSERT OR FAIL into an R*Tree reports SQLITE_NOMEM but keeps its rows.
// CONTROL=1 omits OR FAIL.
// Bug id: sql-115.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ settings: { max_connection_memory_bytes: "1100KiB" } });
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
await cluster.requireSql(node, "db", "CREATE VIRTUAL TABLE t USING rtree(id, a, b, +x)");
const insert = `INSERT ${IS_CONTROL ? "" : "OR FAIL"} INTO t(id, x)
  WITH RECURSIVE c(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM c LIMIT 60)
  SELECT iif(n < 60, n, 1), hex(zeroblob(500)) || n FROM c;`;
const failures = [];
// The padding of the SQL text occupies a part of the memory.
for (let paddingKib = 0; paddingKib < 1000; paddingKib += 2) {
  const sql = insert + " ".repeat(paddingKib * 1024);
  const { errors } = await cluster.runSql(node, "db", ["BEGIN", sql, "COMMIT"]);
  const { rows } = await cluster.requireSql(node, "db", [
    "SELECT count(*) FROM t",
    "DELETE FROM t",
  ]);
  if (errors[1]?.code === "SQLITE_NOMEM" && String(rows[0]) !== "0")
    failures.push(`${rows[0]} rows at ${paddingKib} KiB`);
}
reportVerdict(failures.length > 0, `kept after SQLITE_NOMEM: ${failures.join("; ") || "no rows"}`);
