// The rebuild of a valid index with large entries exceeds the connection's memory. Queries then ignore
// every computed index of the database, and REINDEX cannot undo that. CONTROL=1 uses smaller rows.
// Bug id: sql-22.
import { IS_CONTROL, PREVIOUS_WAKEDB, reportVerdict, WAKEDB } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ settings: { memory_limit: "2GiB" } });
const node = await cluster.addNode("a", "us", { binary: PREVIOUS_WAKEDB });
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
let { token } = await cluster.requireSql(node, "db", [
  "CREATE TABLE users(email TEXT COLLATE NOCASE UNIQUE, name)",
  "CREATE TABLE files(name TEXT COLLATE NOCASE PRIMARY KEY, body) WITHOUT ROWID",
]);
const bodyBytes = IS_CONTROL ? 20000 : 2000000;
for (let index = 0; index < 200; index++) {
  const sql = `INSERT INTO files VALUES ('file${index}', zeroblob(${bodyBytes}))`;
  ({ token } = await cluster.requireSql(node, "db", sql));
}
// A restored database, like an imported one, has stale NOCASE indexes after the upgrade.
await cluster.requireSql(node, "db", "INSERT INTO users VALUES ('a', 'undone')");
await cluster.requireAdmin(node, "POST", "/databases/db/restore", { token });
await cluster.stopNode(node);
await cluster.startNode(Object.assign(node, { binary: WAKEDB }));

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
