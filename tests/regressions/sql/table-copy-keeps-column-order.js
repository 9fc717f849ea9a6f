// INSERT ... SELECT * copies records that have another column order or type. CONTROL=1 adds a WHERE clause.
// Bug id: sql-161.
import { checkSqlCases } from "../support/sql_cases.js";

await checkSqlCases([
  {
    name: "a UNIQUE index with the key of the destination",
    statements: [
      "CREATE TABLE source(a NOT NULL UNIQUE, b, c, PRIMARY KEY(c, b)) WITHOUT ROWID",
      "CREATE TABLE destination(a PRIMARY KEY, b, c) WITHOUT ROWID",
      "INSERT INTO source VALUES (1, 2, 3)",
      [
        "INSERT INTO destination SELECT * FROM source",
        "INSERT INTO destination SELECT * FROM source WHERE 1",
      ],
      "SELECT * FROM destination",
    ],
    expected: [[1, 2, 3]],
  },
  {
    name: "ANY to BLOB",
    statements: [
      "CREATE TABLE source(a ANY) STRICT",
      "CREATE TABLE destination(a BLOB) STRICT",
      "INSERT INTO source VALUES (1)",
      [
        "INSERT INTO destination SELECT * FROM source",
        "INSERT INTO destination SELECT * FROM source WHERE 1",
      ],
      "SELECT * FROM destination",
    ],
    expected: [],
  },
]);
