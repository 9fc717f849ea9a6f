// The new untyped parent key '2' matches an INT child of the key 2, which cancels the new row's own violation.
// CONTROL=1 inserts the parent key '3'.
// Bug id: sql-181.
import { checkSqlCases, collectErrorsAndRows } from "../support/sql_cases.js";

await checkSqlCases(
  [
    {
      name: "REPLACE",
      statements: [
        "CREATE TABLE node(id PRIMARY KEY, parent_id INT REFERENCES node)",
        "INSERT INTO node VALUES (2, 2)",
        ["REPLACE INTO node VALUES ('2', 9)", "REPLACE INTO node VALUES ('3', 9)"],
        "SELECT count(*) FROM pragma_foreign_key_check",
      ],
      expected: [["FOREIGN KEY constraint failed"], [0]],
    },
    ...[
      ["INT", "2", "'2'"],
      ["TEXT", "'2'", "2"],
    ].map(([childType, referencedKey, otherKey]) => ({
      name: `CASCADE to the ${childType} child of another parent`,
      statements: [
        "CREATE TABLE parent(id PRIMARY KEY)",
        `CREATE TABLE child(parent_id ${childType} UNIQUE REFERENCES parent ON DELETE CASCADE)`,
        `INSERT INTO parent VALUES (${referencedKey})`,
        [`INSERT INTO parent VALUES (${otherKey})`, "INSERT INTO parent VALUES ('3')"],
        `INSERT INTO child VALUES (${referencedKey})`,
        "DELETE FROM parent WHERE rowid = 2",
        "SELECT count(*) FROM child",
      ],
      expected: [[1]],
    })),
  ],
  collectErrorsAndRows,
);
