// A dump omits implicit rowids, of which the application has stored copies in a column. Nothing in the schema shows
// that, so the import succeeds and the copies name other rows. CONTROL=1 uses --preserve-rowids.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";

import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
const dumpPath = path.join(cluster.directory, "dump.sql");
const script = `CREATE TABLE notes (body); CREATE TABLE stars (note);
  INSERT INTO notes (rowid, body) VALUES (2, 'starred'), (3, 'other'); INSERT INTO stars VALUES (2);`;
const command = IS_CONTROL ? ".dump --preserve-rowids" : ".dump";
fs.writeFileSync(dumpPath, execFileSync("sqlite3", [":memory:", script, command]));
const { exitCode, stderr } = await cluster.runCli(node, "import", "app", dumpPath);
if (exitCode !== 0) reportVerdict(!stderr.includes("rowids"), `the import failed: ${stderr}`);
const query = "SELECT body FROM stars JOIN notes ON notes.rowid = note";
const { rows } = await cluster.requireSql(node, "app", query);
reportVerdict(String(rows[0]) !== "starred", `the starred note is ${rows[0]}`);
