// An INSERT that fails on an immediate foreign key leaves its deferred violation. CONTROL=1 violates only the former.
// Bug id: sql-163.
import { checkSqlCases } from "../support/sql_cases.js";

await checkSqlCases([
  {
    name: "both keys",
    statements: [
      "CREATE TABLE account(id INTEGER PRIMARY KEY)",
      "CREATE TABLE payment(payer REFERENCES account, payee REFERENCES account DEFERRABLE INITIALLY DEFERRED)",
      "BEGIN",
      "INSERT INTO account VALUES (1)",
      ["INSERT INTO payment VALUES (8, 9)", "INSERT INTO payment VALUES (8, 1)"],
      "COMMIT",
      "ROLLBACK",
      "SELECT id FROM account",
    ],
    expected: [[1]],
  },
]);
