// The second reference to a UNION ALL view reads NULL for a column that the first does not use, if the last arm has
// NULL there. CONTROL=1 writes that NULL as nullif(0, 0).
// Bug id: sql-147.
import { checkSqlCases } from "../support/sql_cases.js";

const CASES = [
  {
    name: "a cross join of a view",
    statements: [
      "CREATE TABLE tariff(name, price)",
      "INSERT INTO tariff VALUES ('day', 30), ('night', 12)",
      [
        "CREATE VIEW choice AS SELECT name, price FROM tariff UNION ALL SELECT 'none', NULL",
        "CREATE VIEW choice AS SELECT name, price FROM tariff UNION ALL SELECT 'none', nullif(0, 0)",
      ],
      "SELECT count(previous.name || next.name), sum(next.price) FROM choice previous, choice next",
    ],
    expected: [[9, 126]],
  },
];

await checkSqlCases(CASES);
