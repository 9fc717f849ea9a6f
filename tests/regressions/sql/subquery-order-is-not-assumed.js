// The planner relies on the order of a subquery that has another direction, or that was omitted. CONTROL=1 hides or
// omits the inner ORDER BY.
// Bug id: sql-143.
import { checkSqlCases } from "../support/sql_cases.js";

const CASES = [
  {
    name: "another direction",
    statements: [
      "CREATE TABLE reading(sensor, celsius)",
      "INSERT INTO reading VALUES ('cellar', 11), ('roof', 31), ('hall', 19)",
      [
        "SELECT celsius, count(*) FROM (SELECT * FROM reading ORDER BY celsius DESC LIMIT 5) GROUP BY celsius ORDER BY celsius",
        "SELECT celsius, count(*) FROM (SELECT * FROM reading LIMIT 5) GROUP BY celsius ORDER BY celsius",
      ],
    ],
    expected: [
      [11, 1],
      [19, 1],
      [31, 1],
    ],
  },
  {
    name: "an omitted order",
    statements: [
      "CREATE TABLE reading(sensor, celsius)",
      "INSERT INTO reading VALUES ('cellar', 11), ('roof', 31), ('hall', 19)",
      [
        "WITH ranked AS (SELECT DISTINCT * FROM reading ORDER BY celsius DESC) SELECT (SELECT max(celsius) FROM ranked) - celsius FROM ranked ORDER BY sensor",
        "WITH ranked AS (SELECT DISTINCT * FROM reading) SELECT (SELECT max(celsius) FROM ranked) - celsius FROM ranked ORDER BY sensor",
      ],
    ],
    expected: [[20], [12], [0]],
  },
];

await checkSqlCases(CASES);
