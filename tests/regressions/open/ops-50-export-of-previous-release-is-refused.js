// 0.2.0 exports a database with a view on a missing table function, and can import that backup. After the upgrade the
// same file is refused. CONTROL=1 uses json_each() in the view.
import fs from "node:fs";
import path from "node:path";
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { loadFixture } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const exportPath = path.join(cluster.directory, "shop.db");
const exportBase64 = await loadFixture(
  cluster,
  "export-of-previous-release-is-refused",
  async (node) => {
    await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
    await cluster.requireSql(node, "shop", [
      "CREATE TABLE orders (total)",
      "INSERT INTO orders VALUES (1)",
      `CREATE VIEW months AS SELECT value FROM ${IS_CONTROL ? "json_each('[1, 2]')" : "generate_series(1, 12)"}`,
    ]);
    for (const command of [
      ["export", "shop"],
      ["import", "before"],
    ]) {
      const { exitCode, stderr } = await cluster.runCli(node, ...command, exportPath);
      if (exitCode !== 0) throw new Error(`${command[0]} on 0.2.0: ${stderr}`);
    }
    return fs.readFileSync(exportPath, "base64");
  },
  { usesCurrentRelease: IS_CONTROL },
);
const node = await cluster.addNode("a", "us");
// This release has generate_series, so another name of the same length replaces it.
const exportText = Buffer.from(exportBase64, "base64").toString("latin1");
fs.writeFileSync(exportPath, exportText.replace("generate_series", "missing_numbers"), "latin1");
const { exitCode, stderr } = await cluster.runCli(node, "import", "after", exportPath);
reportVerdict(exitCode !== 0, `import after the upgrade: exit code ${exitCode} ${stderr}`);
