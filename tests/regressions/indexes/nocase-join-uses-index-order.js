// A join on NOCASE columns with ORDER BY and LIMIT 10 sorts every row, although an index has the order.
// 0.2.0 reads 15 rows. CONTROL=1 uses BINARY columns.
// Bug id: sql-71.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const columnType = `TEXT COLLATE ${IS_CONTROL ? "BINARY" : "NOCASE"}`;
const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
await cluster.requireSql(node, "db", [
  `CREATE TABLE member(name ${columnType}, team, PRIMARY KEY (name, team))`,
  `CREATE TABLE post(id INTEGER PRIMARY KEY, author ${columnType}, created)`,
  "CREATE INDEX post_author ON post(author, created)",
  "INSERT INTO member VALUES ('ann', 1), ('ann', 2)",
  "WITH RECURSIVE s(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM s LIMIT 200000) INSERT INTO post SELECT x, 'ann', x FROM s",
]);
const { json } = await cluster.requireSql(
  node,
  "db",
  "SELECT id, team FROM post JOIN member ON name = author WHERE name = 'ann' ORDER BY author, created LIMIT 10",
);
const readRowCount = json.results[0].response.result.rows_read;
reportVerdict(readRowCount > 100, `rows_read: ${readRowCount}; expected at most 100`);
