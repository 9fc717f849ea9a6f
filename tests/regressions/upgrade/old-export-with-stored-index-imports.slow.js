// An export of 0.2.0 cannot be imported if an UPDATE has recomputed an indexed STORED column (sql-91).
// CONTROL=1 omits the UPDATE.
// Bug id: sql-170.
import path from "node:path";
import { IS_CONTROL, PREVIOUS_WAKEDB, reportVerdict, WAKEDB } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us", { binary: PREVIOUS_WAKEDB });
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
await cluster.requireSql(node, "db", [
  "CREATE TABLE post(id INTEGER PRIMARY KEY, tags, view_count, document AS (json_object('tags', tags)) STORED)",
  "CREATE INDEX post_document ON post(document)",
  "INSERT INTO post VALUES (1, json_array('news'), 0)",
  ...(IS_CONTROL ? [] : ["UPDATE post SET view_count = 1"]),
]);
const exportPath = path.join(cluster.directory, "backup.db");
const backup = await cluster.runCli(node, "export", "db", exportPath);
if (backup.exitCode !== 0) throw new Error(`export: ${backup.stderr}`);
await cluster.stopNode(node);
node.binary = WAKEDB;
await cluster.startNode(node);
const { exitCode, stderr } = await cluster.runCli(node, "import", "restored", exportPath);
reportVerdict(exitCode !== 0, `import exit code: ${exitCode} ${stderr.trim()}`);
