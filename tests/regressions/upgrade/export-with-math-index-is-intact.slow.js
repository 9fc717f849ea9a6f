// An export with an index on cos() fails SQLite's integrity_check. 0.3.0, the target of a rollback, imports it and then
// misses rows. CONTROL=1 indexes sqrt().
// Bug id: sql-100.
import { execFileSync } from "node:child_process";
import path from "node:path";
import { IS_CONTROL, PREVIOUS_WAKEDB, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
const functionName = IS_CONTROL ? "sqrt" : "cos";
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
await cluster.requireSql(node, "db", [
  "CREATE TABLE point (id INTEGER PRIMARY KEY, latitude REAL)",
  `CREATE INDEX point_key ON point (${functionName}(radians(latitude)))`,
  "WITH RECURSIVE counter(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM counter LIMIT 1000) INSERT INTO point SELECT n, n * 0.09 FROM counter",
]);
const exportPath = path.join(cluster.directory, "export.db");
const backup = await cluster.runCli(node, "export", "db", exportPath);
if (backup.exitCode !== 0) throw new Error(`export: ${backup.stderr}`);
const integrity = String(execFileSync("sqlite3", [exportPath, "PRAGMA integrity_check(1)"])).trim();
const previousCluster = await ManualCluster.start();
const previousNode = await previousCluster.addNode("b", "us", { binary: PREVIOUS_WAKEDB });
const recovery = await previousCluster.runCli(previousNode, "import", "db", exportPath);
if (recovery.exitCode !== 0) throw new Error(`import: ${recovery.stderr}`);
const { rows } = await previousCluster.requireSql(
  previousNode,
  "db",
  `SELECT id FROM point AS probe NOT INDEXED WHERE NOT EXISTS
     (SELECT 1 FROM point WHERE ${functionName}(radians(latitude)) = ${functionName}(radians(probe.latitude)))`,
);
const deletion = await previousCluster.runSql(
  previousNode,
  "db",
  `DELETE FROM point WHERE id = ${rows[0][0] ?? 1}`,
);
reportVerdict(
  integrity !== "ok" || rows[0].length > 0,
  `integrity_check: ${integrity}; 0.3.0 misses ${rows[0].length} of 1000 rows; DELETE: ${deletion.errors[0]?.code ?? "ok"}`,
);
