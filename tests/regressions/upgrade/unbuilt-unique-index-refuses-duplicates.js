// One row fails the rebuild of a unique index, which writes still read. The DELETE of a valid row fails
// with SQLITE_CORRUPT, and a duplicate of its key is accepted.
// Bug id: sql-34.
import fs from "node:fs";
import { reportVerdict, waitUntil } from "../support/harness.js";
import { loadFixture } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
await loadFixture(cluster, "unbuilt-unique-index-refuses-duplicates", async (node) => {
  await cluster.requireAdmin(node, "PUT", "/databases/db", {});
  await cluster.requireSql(node, "db", [
    "CREATE TABLE files(id INTEGER PRIMARY KEY, metadata, path)",
    "CREATE UNIQUE INDEX temporary_files ON files(metadata ->> 'key') WHERE path LIKE 'tmp/%'",
    `INSERT INTO files VALUES (1, '{"key": 1}', CAST('tmp/a' AS BLOB))`,
    `INSERT INTO files VALUES (2, '', CAST('tmp/b' AS BLOB))`,
  ]);
});
const node = await cluster.addNode("a", "us");
const { errors } = await cluster.runSql(node, "db", [
  `INSERT INTO files VALUES (3, '{"key": 1}', CAST('tmp/c' AS BLOB))`,
  "DELETE FROM files WHERE id = 1",
]);
await waitUntil(
  () => /index_rebuild_failed.*temporary_files/.test(fs.readFileSync(node.log, "utf8")),
  30000,
  "the log names the index",
);
reportVerdict(
  !errors[0] || Boolean(errors[1]),
  `duplicate: ${errors[0]?.code ?? "accepted"}; DELETE: ${errors[1]?.code ?? "ok"}`,
);
