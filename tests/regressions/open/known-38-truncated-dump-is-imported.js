// A dump without a transaction is cut between two statements. The import cannot tell it from a
// complete one. CONTROL=1 starts the dump with BEGIN, as `sqlite3 .dump` does.
import fs from "node:fs";
import path from "node:path";
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
const dump = "CREATE TABLE t(a);\nINSERT INTO t VALUES (1);\nINSERT INTO t VALUES (2);\n";
const filePath = path.join(cluster.directory, "dump.sql");
fs.writeFileSync(
  filePath,
  (IS_CONTROL ? "BEGIN;\n" : "") + dump.slice(0, dump.lastIndexOf("INSERT")),
);
const { exitCode, stderr } = await cluster.runCli(node, "import", "shop", filePath);
reportVerdict(exitCode === 0, `import of 1 of 2 rows: exit code ${exitCode} ${stderr}`);
