// The plans that search an index. A comment describes the bug of the cases after it.
import { NEW_STREAM } from "../../support/sql_steps.js";

export default [
  // sql-46: SQLite searches a BINARY index for a NOCASE comparison: through an equality of two
  // columns, and for IN with a subquery.
  {
    name: "a search obeys the collation of its comparison",
    steps: [
      "CREATE TABLE t(a TEXT COLLATE NOCASE)",
      "CREATE TABLE u(a TEXT COLLATE NOCASE, b TEXT)",
      "INSERT INTO t VALUES ('c')",
      "INSERT INTO u VALUES ('c', 'c'), ('C', 'C')",
      { sql: "CREATE INDEX u_a ON u(a COLLATE BINARY)", control: null },
      { sql: "CREATE INDEX u_b ON u(b)", control: null },
      NEW_STREAM,
      {
        sql: "SELECT count(*) FROM t, u WHERE t.a = u.a AND t.a COLLATE BINARY > 'b'",
        rows: [[2]],
      },
      {
        sql: "SELECT count(*) FROM t, u WHERE t.a = u.a AND t.a COLLATE BINARY = 'c'",
        rows: [[2]],
      },
      { sql: "SELECT count(*) FROM u WHERE b IN (SELECT a COLLATE NOCASE FROM t)", rows: [[2]] },
      NEW_STREAM,
      "CREATE INDEX u_nocase ON u(a)",
      {
        sql: "EXPLAIN QUERY PLAN SELECT 1 FROM u CROSS JOIN t WHERE t.a = u.a AND t.a = 'c'",
        pattern: /SEARCH u .*u_nocase/,
      },
      {
        sql: "EXPLAIN QUERY PLAN SELECT 1 FROM u WHERE a IN (SELECT a FROM t)",
        pattern: /SEARCH u .*u_nocase/,
      },
    ],
  },
  // sql-72: SQLite converts an OR of equalities to IN, which takes the collation of the other
  // operand, and searches an index with it. The join then omits rows, or returns rows that do not
  // match.
  {
    name: "a join on OR obeys the collation",
    steps: [
      "CREATE TABLE t(a TEXT COLLATE NOCASE, b TEXT COLLATE NOCASE)",
      "CREATE TABLE u(a TEXT, b TEXT)",
      "INSERT INTO t VALUES ('ann', 'x')",
      "INSERT INTO u VALUES ('Ann', 'y')",
      { sql: "CREATE INDEX t_a ON t(a)", control: null },
      { sql: "CREATE INDEX u_a ON u(a)", control: null },
      NEW_STREAM,
      { sql: "SELECT count(*) FROM t JOIN u ON t.a = u.a OR t.b = u.a", rows: [[1]] },
      { sql: "SELECT count(*) FROM u JOIN t ON u.a = t.a OR u.b = t.a", rows: [[0]] },
    ],
  },
  // sql-73: A row value comparison with COLLATE in its second element searches a BINARY index for
  // its first, NOCASE column.
  {
    name: "a row value comparison obeys the collation",
    steps: [
      "CREATE TABLE t(a TEXT COLLATE NOCASE, b TEXT)",
      "INSERT INTO t VALUES ('B', 'x')",
      { sql: "CREATE INDEX t_a ON t(a COLLATE BINARY)", control: null },
      NEW_STREAM,
      { sql: "SELECT count(*) FROM t WHERE (a, b) > ('a', 'x' COLLATE NOCASE)", rows: [[1]] },
    ],
  },
  // sql-71: A join on NOCASE columns with ORDER BY and LIMIT 10 sorts every row, although an index
  // has the order. 0.2.0 reads 15 rows.
  {
    name: "a join on NOCASE columns uses the order of an index",
    steps: [
      {
        sql: "CREATE TABLE member(name TEXT COLLATE NOCASE, team, PRIMARY KEY (name, team))",
        control: "CREATE TABLE member(name TEXT COLLATE BINARY, team, PRIMARY KEY (name, team))",
      },
      {
        sql: "CREATE TABLE post(id INTEGER PRIMARY KEY, author TEXT COLLATE NOCASE, created)",
        control: "CREATE TABLE post(id INTEGER PRIMARY KEY, author TEXT COLLATE BINARY, created)",
      },
      "CREATE INDEX post_author ON post(author, created)",
      "INSERT INTO member VALUES ('ann', 1), ('ann', 2)",
      "WITH RECURSIVE s(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM s LIMIT 200000) INSERT INTO post SELECT x, 'ann', x FROM s",
      NEW_STREAM,
      {
        sql: "SELECT id, team FROM post JOIN member ON name = author WHERE name = 'ann' ORDER BY author, created LIMIT 10",
        rows: [
          [1, 1],
          [1, 2],
          [2, 1],
          [2, 2],
          [3, 1],
          [3, 2],
          [4, 1],
          [4, 2],
          [5, 1],
          [5, 2],
        ],
        maxReadRowCount: 100,
      },
    ],
  },
  // sql-145: Three index plans return wrong rows.
  {
    name: "an index plan returns the right rows: OR with IN on a WITHOUT ROWID key",
    steps: [
      "CREATE TABLE line(invoice INT, position INT, PRIMARY KEY(invoice, position)) WITHOUT ROWID",
      "WITH RECURSIVE counter(n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM counter WHERE n < 2000) INSERT INTO line SELECT n, 0 FROM counter",
      { sql: "ANALYZE", control: "SELECT 1" },
      {
        sql: "SELECT sum(invoice) FROM line WHERE invoice = 700 OR (invoice = 300 AND position IN (0, 4))",
        rows: [[1000]],
      },
    ],
  },
  {
    name: "an index plan returns the right rows: a row value and a DESC key",
    steps: [
      "CREATE TABLE t(a INT, b INT)",
      "CREATE TABLE u(a INT, b INT, c INT)",
      "INSERT INTO t VALUES (5, 5), (5, 1), (3, 5), (0, 1), (2, NULL), (2, 5)",
      "INSERT INTO u VALUES (0, 1, NULL), (3, 5, 1), (3, 3, 2), (3, 3, 5), (3, 2, 5)",
      "INSERT INTO u VALUES (1, 1, 5), (1, 2, NULL), (5, 0, 3), (2, 3, 1), (2, 5, 5)",
      "CREATE INDEX i ON u(a, b, c DESC)",
      { sql: "ANALYZE", control: "SELECT 1" },
      { sql: "SELECT * FROM u WHERE (c, b) IN (SELECT a, b FROM t) AND a = 2", rows: [[2, 5, 5]] },
    ],
  },
  {
    name: "an index plan returns the right rows: LEFT JOIN with IN and a NULL key",
    steps: [
      "CREATE TABLE desk(owner TEXT)",
      "CREATE TABLE ticket(owner TEXT, state TEXT)",
      "INSERT INTO desk VALUES ('support'), (NULL)",
      "INSERT INTO ticket VALUES (NULL, 'open')",
      { sql: "CREATE INDEX queue ON ticket(owner, state)", control: "SELECT 1" },
      {
        sql: "SELECT count(*), count(state) FROM desk LEFT JOIN ticket ON ticket.owner = desk.owner AND state IN ('new', 'open')",
        rows: [[2, 0]],
      },
    ],
  },
  {
    name: "an index plan returns the right rows: DISTINCT with FILTER",
    steps: [
      "CREATE TABLE request(host INT, status INT, body)",
      "WITH RECURSIVE counter(n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM counter WHERE n < 600) INSERT INTO request SELECT n % 3, iif(n > 598, 500, 200), n FROM counter",
      "CREATE INDEX by_host ON request(host, status)",
      { sql: "ANALYZE", control: "SELECT 1" },
      { sql: "SELECT count(DISTINCT host) FILTER (WHERE status = 500) FROM request", rows: [[2]] },
    ],
  },
  // sql-155: With an index, a row value IN stops at a NULL in its second column if an earlier key
  // needs a conversion.
  {
    name: "a row value IN continues after a NULL: one table",
    steps: [
      "CREATE TABLE stock(shop INT, sku INT, size INT)",
      "CREATE INDEX stock_key ON stock(shop, sku, size)",
      "INSERT INTO stock VALUES (NULL, NULL, 2), (1, 2, 2)",
      {
        sql: "SELECT count(*) FROM stock WHERE shop = '1' AND (sku, size) IN (VALUES (2, 2), (2, NULL))",
        control:
          "SELECT count(*) FROM stock WHERE shop = '1' AND (sku, size) IN (VALUES (2, 2), (2, 0))",
        rows: [[1]],
      },
    ],
  },
  {
    name: "a row value IN continues after a NULL: LEFT JOIN",
    steps: [
      "CREATE TABLE stock(shop INT, sku INT, size INT)",
      "CREATE INDEX stock_key ON stock(shop, sku, size)",
      "INSERT INTO stock VALUES (NULL, NULL, 2), (1, 2, 2)",
      "CREATE TABLE request(shop_id TEXT)",
      "INSERT INTO request VALUES (3), (NULL), (2), (1)",
      {
        sql: "SELECT count(sku) FROM request LEFT JOIN stock ON shop = shop_id AND (sku, size) IN (VALUES (2, 2), (2, NULL))",
        control:
          "SELECT count(sku) FROM request LEFT JOIN stock ON shop = shop_id AND (sku, size) IN (VALUES (2, 2), (2, 0))",
        rows: [[1]],
      },
    ],
  },
  // sql-156: After ANALYZE, a row value IN on the 2nd and 4th key with another IN on the 3rd misses
  // rows.
  {
    name: "interleaved IN terms find every row",
    steps: [
      "CREATE TABLE t(a INT, b INT, c INT, d INT)",
      "INSERT INTO t VALUES (3, NULL, NULL, 1), (3, NULL, NULL, 1), (2, 1, 2, 2), (2, 1, 3, 3)",
      "CREATE TABLE x(g INT, h INT)",
      "INSERT INTO x VALUES (2, 2)",
      "CREATE INDEX i ON t(a, b, c, d)",
      { sql: "ANALYZE", control: "SELECT 1" },
      {
        sql: "SELECT count(*) FROM x LEFT JOIN t ON a = g AND (b, d) IN (VALUES (1, 2), (1, 3), (1, 1)) AND c IN (3, NULL, h)",
        rows: [[2]],
      },
    ],
  },
  // sql-152: Queries that read a few dozen entries before the fixes of sql-143 and sql-145 now read
  // much of the table.
  {
    name: "IN and the order of a subquery read few entries",
    steps: [
      "CREATE TABLE event(id INTEGER PRIMARY KEY, tenant INT, kind INT, created_at INT)",
      "WITH RECURSIVE counter(n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM counter WHERE n < 600000) INSERT INTO event SELECT n, iif(n % 2, 0, n / 20 + 1), iif(n % 50001 = 0, 1, 99), n FROM counter",
      {
        sql: "CREATE INDEX recent_event ON event(tenant, kind, created_at DESC)",
        control: "CREATE INDEX recent_event ON event(tenant, kind, created_at )",
      },
      "ANALYZE",
      NEW_STREAM,
      {
        sql: "SELECT id FROM event WHERE tenant = 0 AND kind IN (1, 2, 3, 4, 5, 6, 7, 8, 9, 10)",
        rows: [[550011], [450009], [350007], [250005], [150003], [50001]],
        controlRows: [[50001], [150003], [250005], [350007], [450009], [550011]],
        maxReadRowCount: 1000,
      },
      {
        sql: "SELECT id FROM (SELECT * FROM event ORDER BY id LIMIT 500000) ORDER BY id LIMIT 3",
        control: "SELECT id FROM (SELECT * FROM event ORDER BY id LIMIT 500000)  LIMIT 3",
        rows: [[1], [2], [3]],
        maxReadRowCount: 1000,
      },
    ],
  },
];
