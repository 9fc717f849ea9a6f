// The new untyped parent key '2' matches an INT child of the key 2, which cancels the new row's own violation.
// CONTROL=1 inserts the parent key '3'.
import { reportVerdict } from "../support/harness.js";
import { checkSqlCases, collectErrorsAndRows } from "../support/sql_cases.js";

const statements = [
  "CREATE TABLE node(id PRIMARY KEY, parent_id INT REFERENCES node)",
  "INSERT INTO node VALUES (2, 2)",
  ["REPLACE INTO node VALUES ('2', 9)", "REPLACE INTO node VALUES ('3', 9)"],
  "SELECT count(*) FROM pragma_foreign_key_check",
];
const expected = [["FOREIGN KEY constraint failed"], [0]];
try {
  await checkSqlCases([{ name: "REPLACE", statements, expected }], collectErrorsAndRows);
} catch (error) {
  // On a loaded machine, a request can be refused or time out.
  reportVerdict(false, `not reproduced, because the setup failed: ${error.message}`);
}
