// An export of 0.2.0 cannot be imported if an UPDATE has recomputed an indexed STORED column (sql-91).
// CONTROL=1 omits the UPDATE.
// Bug id: sql-170.
import fs from "node:fs";
import path from "node:path";
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { loadFixture } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const exportPath = path.join(cluster.directory, "backup.db");
const exportBase64 = await loadFixture(
  cluster,
  "old-export-with-stored-index-imports",
  async (node) => {
    await cluster.requireAdmin(node, "PUT", "/databases/db", {});
    await cluster.requireSql(node, "db", [
      "CREATE TABLE post(id INTEGER PRIMARY KEY, tags, view_count, document AS (json_object('tags', tags)) STORED)",
      "CREATE INDEX post_document ON post(document)",
      "INSERT INTO post VALUES (1, json_array('news'), 0)",
      ...(IS_CONTROL ? [] : ["UPDATE post SET view_count = 1"]),
    ]);
    const backup = await cluster.runCli(node, "export", "db", exportPath);
    if (backup.exitCode !== 0) throw new Error(`export: ${backup.stderr}`);
    return fs.readFileSync(exportPath, "base64");
  },
  { usesCurrentRelease: IS_CONTROL },
);
const node = await cluster.addNode("a", "us");
fs.writeFileSync(exportPath, exportBase64, "base64");
const { exitCode, stderr } = await cluster.runCli(node, "import", "restored", exportPath);
reportVerdict(exitCode !== 0, `import exit code: ${exitCode} ${stderr.trim()}`);
