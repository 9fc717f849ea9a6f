// `sqlite3 .dump` omits implicit rowids but keeps a full-text index that refers to them. The import must be
// refused, or a search must return the right row. CONTROL=1 uses --preserve-rowids.
// Bug id: ops-150.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
const dumpPath = path.join(cluster.directory, "dump.sql");
fs.writeFileSync(
  dumpPath,
  execFileSync("sqlite3", [
    ":memory:",
    `CREATE TABLE notes (id TEXT PRIMARY KEY, body);
     CREATE VIRTUAL TABLE search USING fts5(body, content=notes);
     INSERT INTO notes VALUES ('a', 'apple'), ('b', 'banana'), ('c', 'cherry');
     DELETE FROM notes WHERE id = 'a';
     INSERT INTO search(search) VALUES ('rebuild');`,
    IS_CONTROL ? ".dump --preserve-rowids" : ".dump",
  ]),
);
const { exitCode, stderr } = await cluster.runCli(node, "import", "app", dumpPath);
if (exitCode !== 0) {
  if (IS_CONTROL || !stderr.includes("search")) throw new Error(`the import failed: ${stderr}`);
  reportVerdict(false, `the import was refused: ${stderr}`);
}
const { rows } = await cluster.requireSql(node, "app", [
  "SELECT body FROM search('banana')",
  "PRAGMA integrity_check",
]);
const { status } = await cluster.sendAdmin(node, "POST", "/databases/app/verify");
reportVerdict(
  String(rows[0]) !== "banana",
  `a search for banana returns ${rows[0]}; integrity_check: ${rows[1]}; verify: ${status}`,
);
