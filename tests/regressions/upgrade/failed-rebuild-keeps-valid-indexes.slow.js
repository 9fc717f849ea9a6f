// The rebuild of a valid index with large entries exceeds the connection's memory. Queries then ignore
// every computed index of the database, and REINDEX cannot undo that. CONTROL=1 uses smaller rows.
// Bug id: sql-22.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { importWithStaleIndexes } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ settings: { memory_limit: "2GiB" } });
const node = await cluster.addNode("a", "us");
await importWithStaleIndexes(cluster, node, "db", [
  "CREATE TABLE users(email TEXT COLLATE NOCASE UNIQUE, name)",
  "CREATE TABLE files(name TEXT COLLATE NOCASE PRIMARY KEY, body) WITHOUT ROWID",
  `WITH RECURSIVE s(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM s LIMIT 200)
   INSERT INTO files SELECT 'file' || i, zeroblob(${IS_CONTROL ? 20000 : 2000000}) FROM s`,
]);

await cluster.requireSql(node, "db", "BEGIN IMMEDIATE");
const { errors, rows } = await cluster.runSql(node, "db", [
  "REINDEX",
  "REINDEX users",
  "EXPLAIN QUERY PLAN SELECT * FROM users WHERE email = 'a'",
  "EXPLAIN QUERY PLAN SELECT * FROM files WHERE name = 'file1'",
  "PRAGMA integrity_check",
]);
const plans = [rows[2][0][3], rows[3][0][3]];
reportVerdict(
  plans.some((plan) => plan.startsWith("SCAN")),
  `plans: ${plans}; REINDEX: ${errors[0]?.code ?? "ok"}; integrity_check: ${rows[4]}`,
);
