// Three index plans return wrong rows. CONTROL=1 omits ANALYZE or the index.
// Bug id: sql-145.
import { checkSqlCases } from "../support/sql_cases.js";

const CASES = [
  {
    name: "OR with IN on a WITHOUT ROWID key",
    statements: [
      "CREATE TABLE line(invoice INT, position INT, PRIMARY KEY(invoice, position)) WITHOUT ROWID",
      "WITH RECURSIVE counter(n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM counter WHERE n < 2000) INSERT INTO line SELECT n, 0 FROM counter",
      ["ANALYZE", "SELECT 1"],
      "SELECT sum(invoice) FROM line WHERE invoice = 700 OR (invoice = 300 AND position IN (0, 4))",
    ],
    expected: [[1000]],
  },
  {
    name: "a row value and a DESC key",
    statements: [
      "CREATE TABLE t(a INT, b INT)",
      "CREATE TABLE u(a INT, b INT, c INT)",
      "INSERT INTO t VALUES (5, 5), (5, 1), (3, 5), (0, 1), (2, NULL), (2, 5)",
      "INSERT INTO u VALUES (0, 1, NULL), (3, 5, 1), (3, 3, 2), (3, 3, 5), (3, 2, 5)",
      "INSERT INTO u VALUES (1, 1, 5), (1, 2, NULL), (5, 0, 3), (2, 3, 1), (2, 5, 5)",
      "CREATE INDEX i ON u(a, b, c DESC)",
      ["ANALYZE", "SELECT 1"],
      "SELECT * FROM u WHERE (c, b) IN (SELECT a, b FROM t) AND a = 2",
    ],
    expected: [[2, 5, 5]],
  },
  {
    name: "LEFT JOIN with IN and a NULL key",
    statements: [
      "CREATE TABLE desk(owner TEXT)",
      "CREATE TABLE ticket(owner TEXT, state TEXT)",
      "INSERT INTO desk VALUES ('support'), (NULL)",
      "INSERT INTO ticket VALUES (NULL, 'open')",
      ["CREATE INDEX queue ON ticket(owner, state)", "SELECT 1"],
      "SELECT count(*), count(state) FROM desk LEFT JOIN ticket ON ticket.owner = desk.owner AND state IN ('new', 'open')",
    ],
    expected: [[2, 0]],
  },
  {
    name: "DISTINCT with FILTER",
    statements: [
      "CREATE TABLE request(host INT, status INT, body)",
      "WITH RECURSIVE counter(n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM counter WHERE n < 600) INSERT INTO request SELECT n % 3, iif(n > 598, 500, 200), n FROM counter",
      "CREATE INDEX by_host ON request(host, status)",
      ["ANALYZE", "SELECT 1"],
      "SELECT count(DISTINCT host) FILTER (WHERE status = 500) FROM request",
    ],
    expected: [[2]],
  },
];

await checkSqlCases(CASES);
