// An upsert deletes the index entries of a row that it then does not replace. CONTROL=1 omits the upsert clause.
// Bug id: sql-160.
import { checkSqlCases } from "../support/sql_cases.js";

await checkSqlCases([
  {
    name: "IGNORE",
    statements: [
      "CREATE TABLE member(id INTEGER PRIMARY KEY ON CONFLICT REPLACE, email UNIQUE, login UNIQUE ON CONFLICT IGNORE)",
      "INSERT INTO member VALUES (1, 'a', 'x'), (2, 'b', 'y')",
      [
        "INSERT INTO member VALUES (1, 'c', 'y') ON CONFLICT(email) DO NOTHING",
        "INSERT INTO member VALUES (1, 'c', 'y')",
      ],
      "SELECT id FROM member WHERE email = 'a'",
    ],
    expected: [[1]],
  },
  {
    name: "FAIL",
    statements: [
      "CREATE TABLE member(id INTEGER PRIMARY KEY ON CONFLICT REPLACE, email UNIQUE, login UNIQUE ON CONFLICT FAIL)",
      "INSERT INTO member VALUES (1, 'a', 'x'), (2, 'b', 'y')",
      [
        "INSERT INTO member VALUES (1, 'c', 'y') ON CONFLICT(email) DO NOTHING",
        "INSERT INTO member VALUES (1, 'c', 'y')",
      ],
      "SELECT id FROM member WHERE email = 'a'",
    ],
    expected: [[1]],
  },
]);
