// A join searches for every row value of an IN, although no row has the key prefix.
// CONTROL=1 uses a scalar IN, which still has the early exit.
// Bug id: sql-172.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const generateRows = (count) =>
  `WITH RECURSIVE counter(n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM counter WHERE n < ${count})`;
const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
await cluster.requireSql(node, "db", [
  "CREATE TABLE customer(id INTEGER PRIMARY KEY)",
  "CREATE TABLE claim(customer_id INT, product INT, batch INT)",
  "CREATE INDEX customer_claim ON claim(customer_id, product, batch)",
  "CREATE TABLE recall(product INT, batch INT)",
  `${generateRows(100000)} INSERT INTO customer SELECT n FROM counter`,
  `${generateRows(1000)} INSERT INTO claim SELECT 100000 - n % 100, n, 1 FROM counter`,
  `${generateRows(5000)} INSERT INTO recall SELECT n, 2 FROM counter`,
]);
const columns = IS_CONTROL ? "product" : "product, batch";
const startTime = Date.now();
const { status, errors } = await cluster.runSql(
  node,
  "db",
  `SELECT count(product) FROM customer LEFT JOIN claim ON customer_id = id AND (${columns}) IN (SELECT ${IS_CONTROL ? "-" : ""}${columns} FROM recall)`,
);
const elapsedMs = Date.now() - startTime;
reportVerdict(
  status !== 200 || Boolean(errors[0]) || elapsedMs > 10000,
  `${elapsedMs} ms, status ${status}, error: ${errors[0]?.message ?? "none"}`,
);
