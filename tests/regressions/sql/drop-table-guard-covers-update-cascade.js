// DROP TABLE changes another table's rows through the table's own ON DELETE SET NULL and the other table's ON UPDATE CASCADE.
// CONTROL=1 makes the other table reference the dropped one with ON DELETE SET NULL, which the guard detects.
// Bug id: sql-12.
import { IS_CONTROL, reportVerdict, startCluster } from "../support/harness.js";
import { createDatabase, describeResult, runWithoutErrors } from "../support/sql_requests.js";

const [node] = (await startCluster()).nodes;
await createDatabase(node, "history");
await runWithoutErrors(node, "history", [
  "CREATE TABLE versions(id INTEGER PRIMARY KEY, previous_id UNIQUE REFERENCES versions ON DELETE SET NULL)",
  `CREATE TABLE reviews(previous_id REFERENCES versions(previous_id) ${IS_CONTROL ? "ON DELETE SET NULL" : "ON UPDATE CASCADE"})`,
  "INSERT INTO versions VALUES (1, NULL), (2, 1)",
  "INSERT INTO reviews VALUES (1)",
]);
const dropped = await describeResult(node, "history", "DROP TABLE versions");
const reviews = await describeResult(node, "history", "SELECT * FROM reviews");
reportVerdict(
  reviews !== '[["1"]]',
  `DROP TABLE: ${dropped === "[]" ? "succeeded" : dropped.split(":")[0]}; reviews: ${reviews}`,
);
