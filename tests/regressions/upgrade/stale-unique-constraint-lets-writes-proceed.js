// A UNIQUE constraint on a virtual column cannot be rebuilt after an upgrade, nor dropped.
// Bug id: ops-22.
import { reportVerdict } from "../support/harness.js";
import { loadFixture } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
await loadFixture(cluster, "stale-unique-constraint-lets-writes-proceed", async (node) => {
  await cluster.requireAdmin(node, "PUT", "/databases/db", {});
  await cluster.requireSql(node, "db", [
    "CREATE TABLE other(x)",
    "CREATE TABLE files(owner, body, is_pdf AS (body LIKE '_PDF%'), UNIQUE(owner, is_pdf))",
    "INSERT INTO files VALUES (1, '%PDF'), (1, CAST('%PDF' AS BLOB))",
  ]);
});
const node = await cluster.addNode("a", "us");
let response;
for (const sql of [
  "DROP INDEX sqlite_autoindex_files_1",
  "DELETE FROM files WHERE rowid = 2",
  "INSERT INTO other VALUES (1)",
]) {
  response = await cluster.runSql(node, "db", sql);
  console.log(sql, response.status, response.errors[0]?.message);
}
reportVerdict(
  response.status !== 200 || Boolean(response.errors[0]),
  `unrelated write: ${response.errors[0]?.code ?? response.status}`,
);
