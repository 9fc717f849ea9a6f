// A rebuild sets the AUTOINCREMENT counter of its copy between the DROP and the RENAME. If the drop changed the name of the copy,
// the UPDATE would match no row, and a used id would be assigned again. CONTROL=1 omits the table that references item.
import { IS_CONTROL, reportVerdict, startCluster } from "../support/harness.js";
import { createDatabase, runWithoutErrors } from "../support/sql_requests.js";

const [node] = (await startCluster()).nodes;
await createDatabase(node, "app");
await runWithoutErrors(node, "app", [
  "CREATE TABLE item (id INTEGER PRIMARY KEY AUTOINCREMENT)",
  ...(IS_CONTROL ? [] : ["CREATE TABLE part (item_id REFERENCES item)"]),
  "INSERT INTO item VALUES (1), (2), (3)",
  "DELETE FROM item WHERE id = 3",
]);
const { rows } = await runWithoutErrors(node, "app", [
  "BEGIN",
  "CREATE TABLE __new_item (id INTEGER PRIMARY KEY AUTOINCREMENT, name)",
  "INSERT INTO __new_item (id) SELECT id FROM item",
  "CREATE TABLE saved AS SELECT seq FROM sqlite_sequence WHERE name = 'item'",
  "DROP TABLE item",
  "SELECT count(*) FROM sqlite_master WHERE name = '__new_item'",
  "UPDATE sqlite_sequence SET seq = (SELECT seq FROM saved) WHERE name = '__new_item'",
  "ALTER TABLE __new_item RENAME TO item",
  "COMMIT",
  "INSERT INTO item DEFAULT VALUES RETURNING id",
]);
reportVerdict(
  `${rows[5]}` !== "1" || `${rows[9]}` !== "4",
  `sqlite_master has ${rows[5]} rows for __new_item (expected 1), and the next id is ${rows[9]} (expected 4)`,
);
