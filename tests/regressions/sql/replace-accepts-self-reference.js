// REPLACE refuses a row that references itself if the two columns have different affinities.
// CONTROL=1 gives them the same affinity.
// Bug id: sql-174.
import { checkSqlCases } from "../support/sql_cases.js";

await checkSqlCases([
  {
    name: "self-reference",
    statements: [
      ["TEXT", "INT"].map(
        (type) =>
          `CREATE TABLE node(id INT PRIMARY KEY, root_id ${type} REFERENCES node ON DELETE SET NULL)`,
      ),
      "REPLACE INTO node VALUES (1, 1)",
      "SELECT count(*), (SELECT count(*) FROM pragma_foreign_key_check) FROM node",
    ],
    expected: [[1, 0]],
  },
]);
