// An UPDATE of a key finds its own old row as a child, which cancels the violation of another child.
// CONTROL=1 also assigns the child column.
import { reportVerdict } from "../support/harness.js";
import { checkSqlCases, collectErrorsAndRows } from "../support/sql_cases.js";

const statements = [
  "CREATE TABLE node(id TEXT PRIMARY KEY, parent_id TEXT REFERENCES node)",
  "INSERT INTO node VALUES (1, NULL), (2, 1), (3, 2)",
  [
    "UPDATE OR REPLACE node SET id = 1 WHERE id = 2",
    "UPDATE OR REPLACE node SET id = 1, parent_id = 1 WHERE id = 2",
  ],
  "SELECT count(*) FROM pragma_foreign_key_check",
];
const expected = [["FOREIGN KEY constraint failed"], [0]];
try {
  await checkSqlCases([{ name: "self-reference", statements, expected }], collectErrorsAndRows);
} catch (error) {
  // On a loaded machine, a request can be refused or time out.
  reportVerdict(false, `not reproduced, because the setup failed: ${error.message}`);
}
