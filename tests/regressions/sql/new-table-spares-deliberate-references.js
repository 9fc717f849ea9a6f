// No table is dropped. A child references __new_item, and then the table item is created. CONTROL=1 creates item first.
import { IS_CONTROL, reportVerdict, startCluster } from "../support/harness.js";
import { createDatabase, requireSql } from "../support/txn_streams.js";

const CREATE_SQL = "CREATE TABLE IF NOT EXISTS item (id INTEGER PRIMARY KEY)";
const [node] = (await startCluster()).nodes;
await createDatabase(node, "shop");
await requireSql(node, "shop", [
  "PRAGMA foreign_keys = OFF",
  IS_CONTROL ? CREATE_SQL : "SELECT 1",
  "CREATE TABLE __new_item (id INTEGER PRIMARY KEY)",
  "CREATE TABLE child (item_id REFERENCES __new_item ON DELETE CASCADE)",
  "INSERT INTO __new_item VALUES (1)",
  "INSERT INTO child VALUES (1)",
  CREATE_SQL,
]);
const rows = await requireSql(node, "shop", [
  "INSERT INTO item VALUES (1)",
  "DELETE FROM item",
  "SELECT count(*) FROM child",
]);
reportVerdict(
  `${rows[2]}` !== "1",
  `after a deletion from an unrelated table, child has ${rows[2]} of 1 rows`,
);
