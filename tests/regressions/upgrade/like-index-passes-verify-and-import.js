// A database of 0.2.0 whose index applies LIKE to a BLOB must pass verify, and its export must be
// importable. Nothing writes to it after the upgrade.
// Bug id: ops-23.
import path from "node:path";
import { reportVerdict } from "../support/harness.js";
import { loadFixture } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
await loadFixture(cluster, "like-index-passes-verify-and-import", async (node) => {
  await cluster.requireAdmin(node, "PUT", "/databases/db", {});
  await cluster.requireSql(node, "db", [
    "CREATE TABLE files(owner, path)",
    "CREATE INDEX temporary_files ON files(owner) WHERE path LIKE 'tmp/%'",
    "INSERT INTO files VALUES (1, 'tmp/a'), (1, CAST('tmp/b' AS BLOB))",
  ]);
});
const node = await cluster.addNode("a", "us");
const filePath = path.join(cluster.directory, "export.db");
const errors = [];
for (const args of [
  ["verify", "db"],
  ["export", "db", filePath],
  ["import", "copy", filePath],
]) {
  const { exitCode, stdout, stderr } = await cluster.runCli(node, ...args);
  if (exitCode !== 0) errors.push(`${args[0]}: ${stdout} ${stderr}`);
}
const { rows } = await cluster.runSql(
  node,
  "copy",
  "SELECT count(*) FROM files WHERE owner = 1 AND path LIKE 'tmp/%'",
);
const count = rows[0]?.[0][0];
reportVerdict(errors.length > 0 || count !== "2", `${count} of 2 rows match; errors: ${errors}`);
