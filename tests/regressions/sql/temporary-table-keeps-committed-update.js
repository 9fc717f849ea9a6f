// After a failed statement, a write that changes no row discards committed changes of a temporary table that has
// spilled. CONTROL=1 omits that write.
// Bug id: sql-146.
import { checkSqlCases } from "../support/sql_cases.js";

const CASES = [
  {
    name: "a write that changes no row after a rollback",
    statements: [
      "CREATE TEMP TABLE staging(state NOT NULL, body)",
      "WITH RECURSIVE counter(n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM counter WHERE n < 7000) INSERT INTO staging SELECT 'todo', zeroblob(3500) FROM counter",
      "UPDATE staging SET state = 'done' WHERE rowid <= 60",
      "UPDATE staging SET state = iif(rowid < 450, 'busy') WHERE rowid > 120",
      ["UPDATE staging SET body = NULL WHERE rowid = 0", "SELECT 1"],
      "SELECT max(state) FROM staging",
      "SELECT sum(state = 'done') FROM staging",
    ],
    expected: [[60]],
  },
];

await checkSqlCases(CASES);
