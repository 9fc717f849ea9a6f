// Release 0.2.0 left a removed word in an FTS5 index with secure-delete (sql-148), and no later release repairs that. The libsql
// package has the same fault of SQLite, and writes the file here. CONTROL=1 runs FTS5's `rebuild`.
import path from "node:path";
import { IS_CONTROL, reportVerdict, requirePackage } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const filePath = path.join(cluster.directory, "logs.db");
const Database = requirePackage("libsql");
const source = new Database(filePath);
source.exec(`CREATE VIRTUAL TABLE log USING fts5(message);
  INSERT INTO log(log, rank) VALUES ('secure-delete', 1);
  INSERT INTO log VALUES ('retry later'), ('retry now');
  UPDATE log SET message = replace(hex(zeroblob(140)), '00', 'retry ') WHERE rowid = 2;
  UPDATE log SET message = 'sent' WHERE rowid = 2`);
source.close();

const node = await cluster.addNode("a", "us");
const { exitCode, stderr } = await cluster.runCli(node, "import", "logs", filePath);
if (exitCode !== 0) throw new Error(`the import failed: ${stderr}`);
await cluster.requireSql(node, "logs", `INSERT INTO log VALUES ('started')`);
if (IS_CONTROL) await cluster.requireSql(node, "logs", "INSERT INTO log(log) VALUES ('rebuild')");
const { rows } = await cluster.requireSql(node, "logs", "SELECT rowid FROM log('retry')");
reportVerdict(`${rows[0]}` !== "1", `the rows ${rows[0]} match, and only row 1 has the word`);
