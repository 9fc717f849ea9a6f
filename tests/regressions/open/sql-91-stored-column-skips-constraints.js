// An UPDATE of another column changes a STORED column with a JSON input, and does not check its constraints.
// CONTROL=1 omits the UPDATE.
import { checkSqlCases } from "../support/sql_cases.js";

await checkSqlCases([
  {
    name: "CHECK",
    statements: [
      "CREATE TABLE post(tags, view_count, document AS (json_array(tags)) STORED CHECK (document = '[[1]]'))",
      "INSERT INTO post VALUES (json_array(1), 0)",
      ["UPDATE post SET view_count = 1", "SELECT 1"],
      "PRAGMA integrity_check",
    ],
    expected: [["ok"]],
  },
  {
    name: "foreign key",
    statements: [
      "CREATE TABLE template(document PRIMARY KEY)",
      "INSERT INTO template VALUES ('[[1]]')",
      "CREATE TABLE post(tags, view_count, document AS (json_array(tags)) STORED REFERENCES template)",
      "INSERT INTO post VALUES (json_array(1), 0)",
      ["UPDATE post SET view_count = 1", "SELECT 1"],
      "PRAGMA foreign_key_check",
    ],
    expected: [],
  },
]);
