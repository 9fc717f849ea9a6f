// An upsert that replaces a row by its rowid now conflicts with that row's own UNIQUE value.
// CONTROL=1 also changes that value.
// Bug id: sql-173.
import { checkSqlCases } from "../support/sql_cases.js";

await checkSqlCases(
  ["ABORT", "IGNORE"].map((resolution) => ({
    name: resolution,
    statements: [
      `CREATE TABLE account(id INTEGER PRIMARY KEY ON CONFLICT REPLACE, email UNIQUE, login UNIQUE ON CONFLICT ${resolution})`,
      "INSERT INTO account VALUES (1, 'old', 'ann')",
      ["ann", "bob"].map(
        (login) =>
          `INSERT INTO account VALUES (1, 'new', '${login}') ON CONFLICT(email) DO NOTHING`,
      ),
      "SELECT email, (SELECT * FROM pragma_integrity_check) FROM account",
    ],
    expected: [["new", "ok"]],
  })),
);
