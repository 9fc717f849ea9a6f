// A REPLACE deletion cascades to a trigger that writes a UNIQUE value that was already checked.
// CONTROL=1 writes another value.
import { checkSqlCases } from "../support/sql_cases.js";

await checkSqlCases(
  [
    "INSERT INTO parent VALUES (3, 9, 1)",
    "INSERT OR REPLACE INTO parent VALUES (1, 9, 1) ON CONFLICT(a) DO UPDATE SET b = 0",
  ].map((statement) => ({
    name: statement,
    statements: [
      "PRAGMA foreign_keys = ON",
      "CREATE TABLE parent(id INTEGER PRIMARY KEY, a UNIQUE, b UNIQUE ON CONFLICT REPLACE)",
      "CREATE TABLE child(parent_id REFERENCES parent ON DELETE CASCADE)",
      [9, 8].map(
        (value) =>
          `CREATE TRIGGER assign_key AFTER DELETE ON child BEGIN UPDATE parent SET a = ${value} WHERE id = 2; END`,
      ),
      "INSERT INTO parent VALUES (1, 1, 1), (2, 2, 2)",
      "INSERT INTO child VALUES (1)",
      statement,
      "PRAGMA integrity_check",
    ],
    expected: [["ok"]],
  })),
);
