// In a UTF-16 database, a function reads a default or a bound BLOB as UTF-8, and a stored one as UTF-16.
// A search of an expression index then misses the row. CONTROL=1 uses UTF-8.
// Bug id: sql-93.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
const filePath = path.join(cluster.directory, "text.db");
execFileSync("sqlite3", [
  filePath,
  `PRAGMA encoding = '${IS_CONTROL ? "UTF-8" : "UTF-16le"}'; CREATE TABLE t AS SELECT 1 AS a`,
]);
await cluster.requireAdmin(node, "POST", "/databases/db/import", fs.readFileSync(filePath));
await cluster.requireSql(node, "db", [
  "ALTER TABLE t ADD name DEFAULT x'4100'",
  "CREATE INDEX i ON t(lower(name))",
  "UPDATE t SET a = 2",
]);
const { rows } = await cluster.requireSql(node, "db", [
  "SELECT count(*) FROM t WHERE lower(name) = (SELECT lower(name) FROM t NOT INDEXED)",
  "PRAGMA integrity_check",
]);
reportVerdict(`${rows[0]} ${rows[1]}` !== "1 ok", `rows: ${rows[0]}; integrity_check: ${rows[1]}`);
