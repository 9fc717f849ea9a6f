// Expressions, subqueries and views. A comment describes the bug of the cases after it.

export default [
  // sql-101: acosh() returns a number for some negative arguments instead of NULL.
  {
    name: "acosh() of a negative number is NULL",
    steps: [
      {
        sql: `WITH RECURSIVE counter(n) AS (SELECT -1 UNION ALL SELECT n - 1 FROM counter LIMIT 100000)
   SELECT count(*), max(n), quote(acosh(n)) FROM counter WHERE acosh(n) IS NOT NULL`,
        control: `WITH RECURSIVE counter(n) AS (SELECT -1 UNION ALL SELECT n - 1 FROM counter LIMIT 1000)
   SELECT count(*), max(n), quote(acosh(n)) FROM counter WHERE acosh(n) IS NOT NULL`,
        rows: [[0, null, "NULL"]],
      },
    ],
  },
  // sql-141: `group_concat(a.x ORDER BY b.y)` returns the values of b.y if x and y have the same
  // column index in their tables.
  {
    name: "an ordered aggregate returns its argument",
    steps: [
      { sql: "CREATE TABLE stop(minute, city_id)", control: "CREATE TABLE stop(city_id, minute)" },
      "CREATE TABLE city(name, id)",
      "INSERT INTO city VALUES ('Oslo', 1), ('Bergen', 2)",
      "INSERT INTO stop(minute, city_id) VALUES (400, 1), (15, 2)",
      {
        sql: "SELECT group_concat(name ORDER BY minute) FROM stop JOIN city ON id = city_id",
        rows: [["Bergen,Oslo"]],
      },
    ],
  },
  // sql-143: The planner relies on the order of a subquery that has another direction, or that was
  // omitted.
  {
    name: "the order of a subquery is not assumed: another direction",
    steps: [
      "CREATE TABLE reading(sensor, celsius)",
      "INSERT INTO reading VALUES ('cellar', 11), ('roof', 31), ('hall', 19)",
      {
        sql: "SELECT celsius, count(*) FROM (SELECT * FROM reading ORDER BY celsius DESC LIMIT 5) GROUP BY celsius ORDER BY celsius",
        control:
          "SELECT celsius, count(*) FROM (SELECT * FROM reading LIMIT 5) GROUP BY celsius ORDER BY celsius",
        rows: [
          [11, 1],
          [19, 1],
          [31, 1],
        ],
      },
    ],
  },
  {
    name: "the order of a subquery is not assumed: an omitted order",
    steps: [
      "CREATE TABLE reading(sensor, celsius)",
      "INSERT INTO reading VALUES ('cellar', 11), ('roof', 31), ('hall', 19)",
      {
        sql: "WITH ranked AS (SELECT DISTINCT * FROM reading ORDER BY celsius DESC) SELECT (SELECT max(celsius) FROM ranked) - celsius FROM ranked ORDER BY sensor",
        control:
          "WITH ranked AS (SELECT DISTINCT * FROM reading) SELECT (SELECT max(celsius) FROM ranked) - celsius FROM ranked ORDER BY sensor",
        rows: [[20], [12], [0]],
      },
    ],
  },
  // sql-144: In a trigger, an IN subquery reuses the result of another IN subquery of a view.
  {
    name: "a trigger uses its own IN subquery",
    steps: [
      "CREATE TABLE member(id, country)",
      "CREATE TABLE market(code)",
      "CREATE TABLE consent(member_id)",
      "CREATE TABLE campaign(title)",
      "CREATE TABLE outbox(member_id)",
      "INSERT INTO member VALUES (501, 'no'), (502, 'no'), (503, 'se')",
      "INSERT INTO market VALUES ('no')",
      "INSERT INTO consent VALUES (502), (503)",
      "CREATE VIEW reachable AS SELECT id FROM member WHERE country IN (SELECT code FROM market)",
      {
        sql: "CREATE TRIGGER notify AFTER INSERT ON campaign WHEN (SELECT count(*) FROM market) BEGIN INSERT INTO outbox SELECT id FROM reachable WHERE id IN (SELECT member_id FROM consent); END",
        control:
          "CREATE TRIGGER notify AFTER INSERT ON campaign BEGIN INSERT INTO outbox SELECT id FROM reachable WHERE id IN (SELECT member_id FROM consent); END",
      },
      "INSERT INTO campaign VALUES ('spring')",
      { sql: "SELECT * FROM outbox", rows: [[502]] },
    ],
  },
  // sql-147: The second reference to a UNION ALL view reads NULL for a column that the first does
  // not use, if the last arm has NULL there.
  {
    name: "a self-join of a compound view reads every column",
    steps: [
      "CREATE TABLE tariff(name, price)",
      "INSERT INTO tariff VALUES ('day', 30), ('night', 12)",
      {
        sql: "CREATE VIEW choice AS SELECT name, price FROM tariff UNION ALL SELECT 'none', NULL",
        control:
          "CREATE VIEW choice AS SELECT name, price FROM tariff UNION ALL SELECT 'none', nullif(0, 0)",
      },
      {
        sql: "SELECT count(previous.name || next.name), sum(next.price) FROM choice previous, choice next",
        rows: [[9, 126]],
      },
    ],
  },
  // sql-211: The later rows of VALUES skip name resolution, which gives IS TRUE its meaning and checks function calls.
  {
    name: "every row of VALUES is resolved",
    steps: [
      "CREATE TABLE t(a)",
      "INSERT INTO t VALUES (0), (2 IS TRUE), (NULL IS NOT FALSE)",
      { sql: "SELECT a FROM t", rows: [[0], [1], [1]] },
      {
        sql: "VALUES (1), (sqlite_drop_column(0, '', 0))",
        error: "SQLITE_ERROR: no such function: sqlite_drop_column",
      },
    ],
  },
];
