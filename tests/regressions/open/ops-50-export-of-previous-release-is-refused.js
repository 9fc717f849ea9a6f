// 0.2.0 exports a database with a view on a missing table function, and can import that backup. After the upgrade the
// same file is refused. CONTROL=1 uses json_each() in the view.
import path from "node:path";
import { IS_CONTROL, PREVIOUS_WAKEDB, reportVerdict, WAKEDB } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us", { binary: PREVIOUS_WAKEDB });
await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
await cluster.requireSql(node, "shop", [
  "CREATE TABLE orders (total)",
  "INSERT INTO orders VALUES (1)",
  `CREATE VIEW months AS SELECT value FROM ${IS_CONTROL ? "json_each('[1, 2]')" : "generate_series(1, 12)"}`,
]);
const exportPath = path.join(cluster.directory, "shop.db");
for (const command of [
  ["export", "shop"],
  ["import", "before"],
]) {
  const { exitCode, stderr } = await cluster.runCli(node, ...command, exportPath);
  if (exitCode !== 0) throw new Error(`${command[0]} on 0.2.0: ${stderr}`);
}
await cluster.stopNode(node);
await cluster.startNode(Object.assign(node, { binary: WAKEDB }));
const { exitCode, stderr } = await cluster.runCli(node, "import", "after", exportPath);
reportVerdict(exitCode !== 0, `import after the upgrade: exit code ${exitCode} ${stderr}`);
