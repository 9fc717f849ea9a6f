// A RIGHT or FULL JOIN finds each row of its right-hand WITHOUT ROWID table again by its key, also
// if that key is stale. The file equals one written with a redefined NOCASE.
// CONTROL=1 rebuilds the stale indexes first.
// Bug id: sql-43.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { IS_CONTROL, PREVIOUS_WAKEDB, reportVerdict, WAKEDB } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us", { binary: PREVIOUS_WAKEDB });
const filePath = path.join(cluster.directory, "tags.db");
execFileSync("sqlite3", [filePath], {
  input: `.dbconfig defensive off
CREATE TABLE tags(name TEXT COLLATE BINARY PRIMARY KEY, id) WITHOUT ROWID;
INSERT INTO tags VALUES ('X', 1), ('Y', 2), ('Z', 3), ('a', 4), ('b', 5), ('c', 6);
CREATE TABLE posts AS SELECT id AS tag_id FROM tags;
PRAGMA writable_schema = ON;
UPDATE sqlite_schema SET sql = replace(sql, 'BINARY', 'NOCASE');`,
});
await cluster.requireAdmin(node, "POST", "/databases/db/import", fs.readFileSync(filePath));
await cluster.stopNode(node);
await cluster.startNode(Object.assign(node, { binary: WAKEDB }));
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
