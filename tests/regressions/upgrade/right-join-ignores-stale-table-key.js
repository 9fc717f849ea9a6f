// A RIGHT or FULL JOIN finds each row of its right-hand WITHOUT ROWID table again by its key, also
// if that key is stale. The file equals one written with a redefined NOCASE.
// CONTROL=1 rebuilds the stale indexes first.
// Bug id: sql-43.
import fs from "node:fs";
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { buildSchemaEdit, loadFixture, writeSqliteFile } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
await loadFixture(cluster, "right-join-ignores-stale-table-key", async (node) => {
  const filePath = writeSqliteFile(cluster, "db", [
    "CREATE TABLE tags(name TEXT COLLATE BINARY PRIMARY KEY, id) WITHOUT ROWID",
    "INSERT INTO tags VALUES ('X', 1), ('Y', 2), ('Z', 3), ('a', 4), ('b', 5), ('c', 6)",
    "CREATE TABLE posts AS SELECT id AS tag_id FROM tags",
    ...buildSchemaEdit("BINARY", "NOCASE"),
  ]);
  await cluster.requireAdmin(node, "POST", "/databases/db/import", fs.readFileSync(filePath));
});
const node = await cluster.addNode("a", "us");
if (IS_CONTROL) await cluster.requireSql(node, "db", ["BEGIN IMMEDIATE", "COMMIT"]);
const query = "SELECT count(tag_id), count(*) FROM posts RIGHT JOIN tags ON tag_id = id";
const { rows, errors } = await cluster.runSql(node, "db", ["BEGIN", query], { keepOpen: true });
// In an open transaction, the join may fail until the rebuild has finished (docs/sql.md).
const isRefused = /its rebuild has not finished/.test(errors[1]?.message);
const { rows: laterRows } = await cluster.requireSql(node, "db", query);
reportVerdict(
  (!isRefused && String(rows[1]) !== "6,6") || String(laterRows[0]) !== "6,6",
  `matched and total rows: ${errors[1]?.message ?? rows[1]}, then ${laterRows[0]}; expected 6,6`,
);
