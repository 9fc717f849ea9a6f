// The check of a WITHOUT ROWID table with a NOCASE key sorts whole rows. With large rows, a healthy
// database fails verify, and its export is refused. CONTROL=1 uses a BINARY key.
// Bug id: sql-27.
import path from "node:path";
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ settings: { memory_limit: "2GiB" } });
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
await cluster.requireSql(
  node,
  "db",
  `CREATE TABLE files(name TEXT COLLATE ${IS_CONTROL ? "BINARY" : "NOCASE"} PRIMARY KEY, body) WITHOUT ROWID`,
);
for (let index = 0; index < 200; index++)
  await cluster.requireSql(
    node,
    "db",
    `INSERT INTO files VALUES ('file${index}', zeroblob(2000000))`,
  );
const filePath = path.join(cluster.directory, "export.db");
const errors = [];
for (const args of [
  ["verify", "db"],
  ["export", "db", filePath],
  ["import", "copy", filePath],
]) {
  const { exitCode, stderr } = await cluster.runCli(node, ...args);
  if (exitCode !== 0) errors.push(`${args[0]}: ${stderr}`);
}
reportVerdict(errors.length > 0, `errors: ${errors.join("; ") || "none"}`);
