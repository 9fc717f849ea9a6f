// A statement that can run a SET NULL action stores a row without a parent. CONTROL=1 omits REPLACE.
// Bug id: sql-162.
import { checkSqlCases } from "../support/sql_cases.js";

await checkSqlCases([
  {
    name: "INSERT",
    statements: [
      "CREATE TABLE employee(id INTEGER PRIMARY KEY, manager_id UNIQUE REFERENCES employee ON DELETE SET NULL)",
      "INSERT INTO employee VALUES (1, NULL)",
      ["INSERT OR REPLACE INTO employee VALUES (2, 9)", "INSERT INTO employee VALUES (2, 9)"],
      "SELECT count(manager_id) FROM employee",
    ],
    expected: [[0]],
  },
  {
    name: "UPDATE",
    statements: [
      "CREATE TABLE employee(id INTEGER PRIMARY KEY, manager_id UNIQUE REFERENCES employee ON DELETE SET NULL)",
      "INSERT INTO employee VALUES (1, NULL)",
      ["UPDATE OR REPLACE employee SET manager_id = 9", "UPDATE employee SET manager_id = 9"],
      "SELECT count(manager_id) FROM employee",
    ],
    expected: [[0]],
  },
]);
