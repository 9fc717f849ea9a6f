// After ADD COLUMN with a default, a WITHOUT ROWID table with a NOCASE key is reported as corrupt,
// and its export is refused. CONTROL=1 adds the column without a default.
// Bug id: sql-28.
import path from "node:path";
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
const { rows } = await cluster.requireSql(node, "db", [
  "CREATE TABLE users(email TEXT COLLATE NOCASE PRIMARY KEY, name) WITHOUT ROWID",
  "INSERT INTO users VALUES ('a@example.com', 'A')",
  `ALTER TABLE users ADD COLUMN is_active INTEGER ${IS_CONTROL ? "" : "DEFAULT 1"}`,
  "PRAGMA integrity_check",
]);
const filePath = path.join(cluster.directory, "export.db");
const errors = [];
for (const args of [
  ["verify", "db"],
  ["export", "db", filePath],
  ["import", "copy", filePath],
]) {
  const { exitCode, stderr } = await cluster.runCli(node, ...args);
  if (exitCode !== 0) errors.push(`${args[0]}: ${stderr}`);
}
reportVerdict(
  errors.length > 0,
  `integrity_check: ${rows[3]}; errors: ${errors.join("; ") || "none"}`,
);
