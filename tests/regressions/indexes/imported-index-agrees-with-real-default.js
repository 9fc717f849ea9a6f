// SQLite 3.40 indexes the default 5.0 of an added untyped column as 5, and a query takes that from the imported index.
// The script edits the schema to get such a file from any version. CONTROL=1 creates the index after that edit.
// Bug id: sql-47.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const INDEX_SQL = "CREATE INDEX item_price ON item(price);";
const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
const filePath = path.join(cluster.directory, "items.db");
execFileSync("sqlite3", [filePath], {
  input: `.dbconfig defensive off
CREATE TABLE item(name);
INSERT INTO item VALUES ('a');
ALTER TABLE item ADD price DEFAULT 5;
${IS_CONTROL ? "" : INDEX_SQL}
PRAGMA writable_schema = ON;
UPDATE sqlite_schema SET sql = replace(sql, '5', '5.0');`,
});
await cluster.requireAdmin(node, "POST", "/databases/db/import", fs.readFileSync(filePath));
if (IS_CONTROL) await cluster.requireSql(node, "db", INDEX_SQL);
const query = "SELECT price / 2 FROM item WHERE price = 5";
const { rows } = await cluster.requireSql(node, "db", [
  query,
  "PRAGMA user_version = 1",
  query,
  `EXPLAIN QUERY PLAN ${query}`,
]);
reportVerdict(
  `${rows[0]} ${rows[2]}` !== "2.5 2.5" || !`${rows[3]}`.includes("item_price"),
  `before a write: ${rows[0]}; after it: ${rows[2]}; expected 2.5; plan: ${rows[3]}`,
);
