// After the last AUTOINCREMENT table is dropped, `.dump` of sqlite3 3.40 still clears sqlite_sequence, which the
// dump never creates. The text below is its output. CONTROL=1 omits that statement.
// Bug id: ops-151.
import fs from "node:fs";
import path from "node:path";
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
const dumpPath = path.join(cluster.directory, "dump.sql");
fs.writeFileSync(
  dumpPath,
  `PRAGMA foreign_keys=OFF;
BEGIN TRANSACTION;
CREATE TABLE t(a);
INSERT INTO t VALUES(1);
${IS_CONTROL ? "" : "DELETE FROM sqlite_sequence;"}
COMMIT;
`,
);
const { exitCode, stderr } = await cluster.runCli(node, "import", "app", dumpPath);
reportVerdict(exitCode !== 0, `import of a complete dump: exit code ${exitCode} ${stderr}`);
