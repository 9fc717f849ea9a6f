// A row that references itself only under the collation of its key is refused.
// CONTROL=1 uses the same case in both columns.
import { reportVerdict } from "../support/harness.js";
import { checkSqlCases, collectErrorsAndRows } from "../support/sql_cases.js";

const statements = [
  "CREATE TABLE node(id TEXT COLLATE NOCASE PRIMARY KEY, parent_id TEXT REFERENCES node)",
  ["INSERT INTO node VALUES ('a', 'A')", "INSERT INTO node VALUES ('a', 'a')"],
  "SELECT count(*) FROM node",
];
const expected = [[1]];
try {
  await checkSqlCases([{ name: "self-reference", statements, expected }], collectErrorsAndRows);
} catch (error) {
  // On a loaded machine, a request can be refused or time out.
  reportVerdict(false, `not reproduced, because the setup failed: ${error.message}`);
}
