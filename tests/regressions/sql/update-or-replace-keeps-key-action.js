// UPDATE OR REPLACE deletes the parent of the updated row, and then overwrites the result of ON DELETE SET NULL.
// CONTROL=1 deletes the parent in a separate statement.
// Bug id: sql-171.
import { IS_CONTROL } from "../support/harness.js";
import { checkSqlCases, collectErrorsAndRows } from "../support/sql_cases.js";

const REFUSAL =
  "cannot update a row of category that a foreign key action or trigger of REPLACE has changed; delete the conflicting row first";

function createCase({
  action = "SET NULL",
  options = "",
  assignment = "",
  isRefused = !IS_CONTROL,
}) {
  return {
    name: `${action} ${options} ${assignment}`,
    statements: [
      `CREATE TABLE category(id INTEGER PRIMARY KEY, name TEXT UNIQUE, parent_id INT REFERENCES category ON DELETE ${action}) ${options}`,
      "CREATE INDEX category_parent ON category(parent_id)",
      "INSERT INTO category VALUES (1, 'books', NULL), (2, 'novels', 1)",
      "BEGIN",
      ["SELECT 1", "DELETE FROM category WHERE id = 1"],
      `UPDATE OR REPLACE category SET name = 'books' ${assignment} WHERE id = 2`,
      "COMMIT",
      `SELECT (SELECT id FROM category WHERE name = 'books'), (SELECT count(*) FROM pragma_foreign_key_check),
        (SELECT count(*) FROM category WHERE parent_id = 1) - (SELECT count(*) FROM category NOT INDEXED WHERE parent_id = 1),
        (SELECT * FROM pragma_integrity_check)`,
    ],
    expected: isRefused ? [[REFUSAL], [1, 0, 0, "ok"]] : [[2, 0, 0, "ok"]],
  };
}

await checkSqlCases(
  [
    {},
    { action: "SET DEFAULT" },
    { options: "WITHOUT ROWID" },
    { assignment: ", parent_id = NULL", isRefused: false },
  ].map(createCase),
  collectErrorsAndRows,
);
