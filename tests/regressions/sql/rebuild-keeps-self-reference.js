// A table that only references itself is rebuilt, and its copy gets the name by a legacy rename without foreign keys.
// CONTROL=1 omits legacy_alter_table.
import { IS_CONTROL, reportVerdict, runPipeline, startCluster } from "../support/harness.js";
import { createDatabase, requireSql } from "../support/txn_streams.js";

const COLUMNS = "id INTEGER PRIMARY KEY, parent REFERENCES item(id) ON DELETE CASCADE";
const [node] = (await startCluster()).nodes;
await createDatabase(node, "shop");
await requireSql(node, "shop", [
  `CREATE TABLE item (${COLUMNS})`,
  "INSERT INTO item VALUES (1, NULL), (2, 1)",
  `CREATE TABLE __new_item (${COLUMNS})`,
  "INSERT INTO __new_item SELECT * FROM item",
  "DROP TABLE item",
  "PRAGMA foreign_keys = OFF",
  `PRAGMA legacy_alter_table = ${!IS_CONTROL}`,
  "ALTER TABLE __new_item RENAME TO item",
]);
const [error] = (await runPipeline(node, "shop", "INSERT INTO item VALUES (3, 1)")).errors;
reportVerdict(
  error !== undefined,
  `an insert after the rebuild got: ${error?.message ?? "no error"}`,
);
