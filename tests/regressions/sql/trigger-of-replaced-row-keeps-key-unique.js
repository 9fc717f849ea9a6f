// The trigger of a row that is replaced by its rowid writes a UNIQUE value that was already checked.
// CONTROL=1 uses OR REPLACE, which checks all values again.
// Bug id: sql-173.
import { checkSqlCases } from "../support/sql_cases.js";

await checkSqlCases(
  ["", "ON CONFLICT(email) DO NOTHING"].map((clause) => ({
    name: clause || "INSERT",
    statements: [
      "PRAGMA recursive_triggers = ON",
      "CREATE TABLE account(id INTEGER PRIMARY KEY ON CONFLICT REPLACE, email UNIQUE, login UNIQUE)",
      "CREATE TRIGGER reserve AFTER DELETE ON account WHEN old.id = 1 BEGIN INSERT INTO account VALUES (2, NULL, 'bob'); END",
      "INSERT INTO account VALUES (1, 'old', 'ann')",
      ["INSERT", "INSERT OR REPLACE"].map(
        (verb) => `${verb} INTO account VALUES (1, 'new', 'bob') ${clause}`,
      ),
      "PRAGMA integrity_check",
    ],
    expected: [["ok"]],
  })),
);
