// SQLite 3.40, which `sqlite3` must be, indexes these defaults of added columns as other values than 3.53 reads.
// Import and verify accept the file. CONTROL=1 uses decimal defaults.
// Bug id: sql-108.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
const filePath = path.join(cluster.directory, "source.db");
execFileSync("sqlite3", [
  filePath,
  `CREATE TABLE t AS SELECT 1 AS a;
   ALTER TABLE t ADD flag TEXT DEFAULT ${IS_CONTROL ? "0" : "FALSE"}; CREATE INDEX i ON t (flag);
   ALTER TABLE t ADD color INTEGER DEFAULT ${IS_CONTROL ? "4294967295" : "0xFFFFFFFF"}; CREATE INDEX j ON t (color)`,
]);
await cluster.requireAdmin(node, "POST", "/databases/db/import", fs.readFileSync(filePath));
const { rows, errors } = await cluster.runSql(node, "db", [
  "SELECT count(*) FROM t WHERE flag = (SELECT flag FROM t NOT INDEXED)",
  "SELECT count(*) FROM t WHERE color = (SELECT color FROM t NOT INDEXED)",
  "DELETE FROM t WHERE a = 1",
]);
reportVerdict(
  `${rows[0]},${rows[1]}` !== "1,1" || errors.some(Boolean),
  `row counts: ${rows[0]}, ${rows[1]}; DELETE: ${errors[2]?.code ?? "ok"}`,
);
