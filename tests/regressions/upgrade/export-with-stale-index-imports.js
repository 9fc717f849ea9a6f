// 0.2.0 imported an index whose writer had another round(), and nothing has rebuilt it. The export is a backup, so
// its import must succeed, and give right answers.
// Bug id: ops-29.
import fs from "node:fs";
import path from "node:path";
import { reportVerdict } from "../support/harness.js";
import { buildSchemaEdit, loadFixture, writeSqliteFile } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
await loadFixture(cluster, "export-with-stale-index-imports", async (node) => {
  const filePath = writeSqliteFile(cluster, "db", [
    "CREATE TABLE item (price REAL)",
    "INSERT INTO item VALUES (0.6)",
    "CREATE INDEX rounded_price ON item (abs(price))",
    ...buildSchemaEdit("abs", "round"),
  ]);
  await cluster.requireAdmin(node, "POST", "/databases/shop/import", fs.readFileSync(filePath));
});
const node = await cluster.addNode("a", "us");
const exportPath = path.join(cluster.directory, "export.db");
await cluster.runCli(node, "export", "shop", exportPath);
const { stderr } = await cluster.runCli(node, "import", "copy", exportPath);
const { rows } = await cluster.runSql(node, "copy", "SELECT 1 FROM item WHERE round(price) = 1");
reportVerdict(rows[0]?.length !== 1, `found ${rows[0]?.length} of 1 rows; import: ${stderr}`);
