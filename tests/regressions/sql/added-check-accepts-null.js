// ADD CONSTRAINT refuses a row for which its CHECK is NULL. CONTROL=1 has no NULL.
// Bug id: sql-164.
import { checkSqlCases } from "../support/sql_cases.js";

await checkSqlCases([
  {
    name: "NULL is accepted",
    statements: [
      "CREATE TABLE item(price)",
      ["INSERT INTO item VALUES (NULL)", "INSERT INTO item VALUES (1)"],
      "ALTER TABLE item ADD CONSTRAINT positive CHECK (price > 0)",
      "INSERT INTO item VALUES (-1)",
      "SELECT count(*) FROM item",
    ],
    expected: [[1]],
  },
  {
    name: "FALSE is refused",
    statements: [
      "CREATE TABLE item(price)",
      "INSERT INTO item VALUES (0)",
      "ALTER TABLE item ADD CONSTRAINT positive CHECK (price > 0)",
      "INSERT INTO item VALUES (-1)",
      "SELECT count(*) FROM item",
    ],
    expected: [[2]],
  },
]);
