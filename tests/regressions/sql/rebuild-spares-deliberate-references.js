// A table references __new_item on purpose, and item is dropped and created again. That reference must not move to the
// new item, whose cascade would delete its rows. CONTROL=1 omits the table that references item.
import { IS_CONTROL, reportVerdict, startCluster } from "../support/harness.js";
import { createDatabase, runWithoutErrors } from "../support/sql_requests.js";

const [node] = (await startCluster()).nodes;
await createDatabase(node, "app");
await runWithoutErrors(node, "app", [
  "CREATE TABLE item (id INTEGER PRIMARY KEY)",
  ...(IS_CONTROL ? [] : ["CREATE TABLE part (item_id REFERENCES item)"]),
  "INSERT INTO item VALUES (1)",
  "CREATE TABLE __new_item (id INTEGER PRIMARY KEY)",
  "INSERT INTO __new_item SELECT * FROM item",
  "CREATE TABLE note (item_id REFERENCES __new_item ON DELETE CASCADE)",
  "INSERT INTO note VALUES (1)",
  "DROP TABLE item",
]);
await runWithoutErrors(node, "app", [
  "PRAGMA foreign_keys = OFF",
  "CREATE TABLE item (id INTEGER PRIMARY KEY)",
]);
const { rows } = await runWithoutErrors(node, "app", [
  "INSERT INTO item VALUES (1)",
  "DELETE FROM item",
  "SELECT \"table\" FROM pragma_foreign_key_list('note')",
  "SELECT count(*) FROM note",
]);
reportVerdict(`${rows[3]}` !== "1", `note references ${rows[2]}, and has ${rows[3]} of 1 rows`);
