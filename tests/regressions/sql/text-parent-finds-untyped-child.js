// A DELETE of a TEXT parent key misses an integer in an untyped child column, and commits an orphan.
// CONTROL=1 stores the child key as text.
// Bug id: sql-180.
import { checkSqlCases, collectErrorsAndRows } from "../support/sql_cases.js";

await checkSqlCases(
  ["CASCADE", "NO ACTION"].map((action) => ({
    name: action,
    statements: [
      "CREATE TABLE parent(id TEXT PRIMARY KEY)",
      `CREATE TABLE child(parent_id REFERENCES parent ON DELETE ${action})`,
      "INSERT INTO parent VALUES (5)",
      ["INSERT INTO child VALUES (5)", "INSERT INTO child VALUES ('5')"],
      "DELETE FROM parent WHERE id = 5",
      "SELECT count(*) FROM pragma_foreign_key_check",
    ],
    expected: action === "CASCADE" ? [[0]] : [["FOREIGN KEY constraint failed"], [0]],
  })),
  collectErrorsAndRows,
);
