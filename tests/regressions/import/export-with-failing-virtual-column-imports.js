// A healthy table gets a virtual column whose expression fails for one earlier row. Its export cannot be imported, and `verify` reports CORRUPT.
// CONTROL=1 gives that row valid JSON.
// Bug id: ops-29.
import path from "node:path";
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("us-1", "us");
await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
await cluster.requireSql(node, "shop", [
  "CREATE TABLE users (email TEXT COLLATE NOCASE UNIQUE, profile TEXT)",
  `INSERT INTO users VALUES ('a@example.com', '{"city": "Oslo"}'), ('b@example.com', '${IS_CONTROL ? "{}" : ""}')`,
  "ALTER TABLE users ADD COLUMN city TEXT AS (profile ->> 'city')",
  "INSERT INTO users VALUES ('c@example.com', '{}')",
  "SELECT city FROM users WHERE email = 'A@example.com'",
]);
const file = path.join(cluster.directory, "shop.db");
const backup = await cluster.runCli(node, "export", "shop", file);
if (backup.exitCode !== 0) throw new Error(`export: ${backup.stderr}`);
const verification = await cluster.runCli(node, "verify", "shop");
const recovery = await cluster.runCli(node, "import", "recovered", file);
reportVerdict(
  verification.exitCode !== 0 || recovery.exitCode !== 0,
  `import: exit code ${recovery.exitCode} ${recovery.stderr}; verify: exit code ${verification.exitCode} ${verification.stderr.slice(0, 70)}`,
);
