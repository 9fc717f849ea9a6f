// Queries that read a few dozen entries before the fixes of sql-143 and sql-145 now read much of the table.
// CONTROL=1 omits DESC from the index, and the outer ORDER BY.
// Bug id: sql-152.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
await cluster.requireSql(node, "db", [
  "CREATE TABLE event(id INTEGER PRIMARY KEY, tenant INT, kind INT, created_at INT)",
  // Tenant 0 has half of the rows.
  "WITH RECURSIVE counter(n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM counter WHERE n < 600000) INSERT INTO event SELECT n, iif(n % 2, 0, n / 20 + 1), iif(n % 50001 = 0, 1, 99), n FROM counter",
  `CREATE INDEX recent_event ON event(tenant, kind, created_at ${IS_CONTROL ? "" : "DESC"})`,
  "ANALYZE",
]);
const { json } = await cluster.requireSql(node, "db", [
  "SELECT id FROM event WHERE tenant = 0 AND kind IN (1, 2, 3, 4, 5, 6, 7, 8, 9, 10)",
  `SELECT id FROM (SELECT * FROM event ORDER BY id LIMIT 500000) ${IS_CONTROL ? "" : "ORDER BY id"} LIMIT 3`,
]);
const readCounts = json.results.slice(0, 2).map(({ response }) => response.result.rows_read);
reportVerdict(
  readCounts.some((count) => count > 1000),
  `rows_read of IN, and of ORDER BY: ${readCounts.join(", ")}`,
);
