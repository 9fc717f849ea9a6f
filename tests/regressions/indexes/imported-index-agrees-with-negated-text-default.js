// SQLite 3.40, which `sqlite3` must be, formats these negated TEXT defaults differently from 3.53.
// CONTROL=1 uses numeric literals.
// Bug id: sql-125.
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
   ALTER TABLE t ADD b TEXT DEFAULT ${IS_CONTROL ? "-1.50" : "(-(+1.50))"}; CREATE INDEX i ON t (b);
   ALTER TABLE t ADD c TEXT DEFAULT ${IS_CONTROL ? "-1" : "-'0.12345678901234567'"}; CREATE INDEX j ON t (c)`,
]);
await cluster.requireAdmin(node, "POST", "/databases/db/import", fs.readFileSync(filePath));
const { rows, errors } = await cluster.runSql(node, "db", [
  "SELECT count(*) FROM t WHERE b = (SELECT b FROM t NOT INDEXED)",
  "SELECT count(*) FROM t WHERE c = (SELECT c FROM t NOT INDEXED)",
  "DELETE FROM t WHERE a = 1",
]);
reportVerdict(
  `${rows[0]},${rows[1]}` !== "1,1" || errors.some(Boolean),
  `row counts: ${rows[0]}, ${rows[1]}; DELETE: ${errors[2]?.code ?? "ok"}`,
);
