// Optimizations of SQLite that changed a result where their precondition did not hold.

export default [
  {
    name: "NOT IN finds the NULL of a descending index",
    steps: [
      "CREATE TABLE customer(id INT)",
      "CREATE TABLE sale(customer_id INT)",
      "CREATE INDEX sale_customer ON sale(customer_id DESC)",
      "INSERT INTO customer VALUES (1), (2), (NULL)",
      { sql: "SELECT id IN (SELECT customer_id FROM sale) FROM customer", rows: [[0], [0], [0]] },
      "INSERT INTO sale VALUES (1)",
      {
        sql: "SELECT id IN (SELECT customer_id FROM sale) FROM customer",
        rows: [[1], [0], [null]],
      },
      "INSERT INTO sale VALUES (NULL)",
      "DELETE FROM customer WHERE id NOT IN (SELECT customer_id FROM sale)",
      {
        sql: "SELECT id IN (SELECT customer_id FROM sale) FROM customer",
        rows: [[1], [null], [null]],
      },
      {
        sql: "EXPLAIN QUERY PLAN SELECT id IN (SELECT customer_id FROM sale) FROM customer",
        pattern: /USING INDEX sale_customer FOR IN-OPERATOR/,
      },
    ],
  },
  {
    name: "a row value matches an IN subquery whose columns an index reorders",
    steps: [
      "CREATE TABLE shelf(code)",
      "CREATE TABLE part(size INT, kind TEXT)",
      "CREATE INDEX part_size ON part(size)",
      "INSERT INTO part VALUES (4, 'bolt'), (5, 'nut')",
      {
        sql: "SELECT kind FROM shelf RIGHT JOIN part ON true WHERE (kind, size) IN (('nut', 5))",
        rows: [["nut"]],
      },
      {
        sql: "SELECT kind FROM shelf RIGHT JOIN part ON true WHERE (size, kind) IN ((5, 'nut'))",
        rows: [["nut"]],
      },
    ],
  },
  {
    name: "a row value matches an IN subquery with DISTINCT",
    steps: [
      "CREATE TABLE sale(sku TEXT COLLATE NOCASE, store)",
      "CREATE TABLE stock(sku TEXT, store)",
      "CREATE INDEX stock_sku ON stock(sku)",
      "INSERT INTO sale VALUES ('ab', 1), ('AB', 2)",
      "INSERT INTO stock SELECT * FROM sale",
      {
        sql: "SELECT count(*) FROM stock WHERE (sku, store) IN (SELECT DISTINCT sku, store FROM sale)",
        rows: [[2]],
      },
    ],
  },
  {
    name: "a row value matches an IN subquery that ends with EXCEPT VALUES",
    steps: [
      "CREATE TABLE member(id INTEGER PRIMARY KEY, team)",
      "INSERT INTO member VALUES (1, 'red'), (2, 'blue')",
      "DELETE FROM member WHERE (id, team) IN (SELECT * FROM member EXCEPT VALUES (2, 'red'))",
      { sql: "SELECT count(*) FROM member", rows: [[0]] },
    ],
  },
  {
    name: "a row value matches an IN subquery with DISTINCT and LIMIT",
    steps: [
      "CREATE TABLE visit(page, day)",
      "CREATE INDEX visit_page ON visit(page)",
      "INSERT INTO visit VALUES (1, 1), (1, 2), (2, 1), (3, 1)",
      {
        sql: `SELECT page, day FROM visit WHERE (page, day) IN
          (SELECT DISTINCT page, day FROM visit ORDER BY page, day LIMIT 1 OFFSET 1)`,
        rows: [[1, 2]],
      },
    ],
  },
  {
    name: "a row value matches an IN subquery with max() and a bare column",
    steps: [
      "CREATE TABLE score(id INTEGER PRIMARY KEY, player, points)",
      "CREATE INDEX score_player ON score(player)",
      "INSERT INTO score VALUES (1, 'a', 3), (2, 'a', 9), (3, 'a', 5)",
      {
        sql: "SELECT id FROM score WHERE (id, points) IN (SELECT id, max(points) FROM score GROUP BY player)",
        rows: [[2]],
      },
      {
        sql: `EXPLAIN QUERY PLAN SELECT id FROM score
          WHERE (player, points) IN (SELECT player, max(points) FROM score GROUP BY player)`,
        pattern: /SEARCH score USING INDEX score_player/,
      },
    ],
  },
  {
    name: "UPDATE through a partial index reads what its triggers have written",
    steps: [
      "CREATE TABLE task(state INT, owner INT, note)",
      "CREATE INDEX open_task ON task(owner) WHERE state = 1",
      "INSERT INTO task VALUES (1, 1, NULL), (1, 1, NULL)",
      "CREATE TRIGGER close_all AFTER UPDATE OF note ON task BEGIN UPDATE task SET state = 7, owner = 7; END",
      "UPDATE task SET note = state = owner WHERE state = 1",
      { sql: "SELECT note FROM task", rows: [[1], [1]] },
    ],
  },
  {
    name: "an OR term of WHERE does not restrict a table to the left of RIGHT JOIN",
    steps: [
      "CREATE TABLE unit(id INTEGER PRIMARY KEY, rank)",
      "INSERT INTO unit VALUES (1, 8)",
      {
        sql: `SELECT second.rank FROM unit first JOIN unit second ON second.id = first.id RIGHT JOIN unit third
          WHERE unlikely(second.rank = 3) OR unlikely(second.rank IS NULL) ORDER BY second.rank`,
        rows: [],
      },
    ],
  },
  {
    name: "IN does not make a column constant for another collation",
    steps: [
      "CREATE TABLE tag(name TEXT COLLATE NOCASE)",
      "CREATE INDEX tag_name ON tag(name)",
      "INSERT INTO tag VALUES ('Go'), ('go'), ('GO')",
      { sql: "SELECT min(name COLLATE BINARY) FROM tag WHERE name IN ('go', 'c')", rows: [["GO"]] },
      {
        sql: "SELECT name FROM tag WHERE name IN ('go', 'c') ORDER BY name COLLATE BINARY LIMIT 1",
        rows: [["GO"]],
      },
    ],
  },
  {
    name: "a compound scalar subquery is NULL if OFFSET skips all its rows",
    steps: [
      "CREATE TABLE city(name)",
      "INSERT INTO city VALUES ('Oslo'), ('Oslo'), ('Rome')",
      {
        sql: "SELECT (SELECT DISTINCT name FROM city UNION ALL SELECT 1 WHERE 0 LIMIT 1 OFFSET 2)",
        rows: [[null]],
      },
    ],
  },
  {
    name: "an upsert whose trigger deletes a row keeps the table in order",
    steps: [
      "CREATE TABLE seat(guest, number UNIQUE)",
      "CREATE TRIGGER vacate BEFORE UPDATE ON seat BEGIN DELETE FROM seat WHERE rowid = old.rowid; END",
      "INSERT INTO seat VALUES ('a', 1), ('b', 2), ('c', 3)",
      "INSERT INTO seat VALUES ('d', 2), ('e', 4) ON CONFLICT DO UPDATE SET guest = 'f'",
      { sql: "PRAGMA integrity_check", rows: [["ok"]] },
    ],
  },
  {
    name: "a window function sees one group for a constant",
    steps: [
      "CREATE TABLE sale(amount)",
      "INSERT INTO sale VALUES (3), (4)",
      { sql: "SELECT 1 AS era, count(amount) OVER () FROM sale GROUP BY era", rows: [[1, 1]] },
      {
        sql: "SELECT 2026 AS era, sum(sum(amount)) OVER () FROM sale GROUP BY 1",
        rows: [[2026, 7]],
      },
    ],
  },
  {
    name: "an aggregate keeps the collation and affinity of an indexed expression",
    steps: [
      "CREATE TABLE ticket(queue, state TEXT COLLATE NOCASE, code)",
      "INSERT INTO ticket VALUES (1, 'new', 7), (1, 'NEW', 7)",
      "CREATE INDEX ticket_queue ON ticket(queue, CAST(state AS TEXT), lower(code) || state, CAST(code AS TEXT))",
      {
        sql: `SELECT sum(CAST(state AS TEXT) = 'new'), count(DISTINCT (lower(code) || state) COLLATE NOCASE),
          sum(CAST(code AS TEXT) = 7) FROM ticket INDEXED BY ticket_queue GROUP BY queue`,
        rows: [[2, 1, 2]],
      },
    ],
  },
  {
    name: "IN does not convert a grouped column",
    steps: [
      "CREATE TABLE address(zip TEXT, zone INT)",
      "INSERT INTO address VALUES ('01234', 7)",
      {
        sql: "SELECT zip FROM address GROUP BY zip HAVING zip NOT IN (SELECT zone FROM address)",
        rows: [["01234"]],
      },
    ],
  },
  {
    name: "an indexed expression of a known column is computed",
    steps: [
      "CREATE TABLE day(id INTEGER PRIMARY KEY)",
      "CREATE TABLE change(delta INT)",
      "CREATE INDEX change_size ON change(abs(delta), delta)",
      "INSERT INTO day VALUES (1), (2)",
      "INSERT INTO change VALUES (3), (3), (8)",
      {
        sql: "SELECT count(*) FROM day CROSS JOIN change WHERE abs(delta) = (SELECT 3) AND delta = 3",
        rows: [[4]],
      },
    ],
  },
  {
    name: "a RIGHT JOIN finds all unmatched rows with a subquery's value",
    steps: [
      "CREATE TABLE plan(seats TEXT, name TEXT)",
      "CREATE UNIQUE INDEX plan_seats ON plan(seats, name)",
      "CREATE TABLE team(id)",
      "CREATE TABLE person(id)",
      "INSERT INTO plan(seats) VALUES (0), (-5), (0)",
      {
        sql: `SELECT seats FROM team RIGHT JOIN plan ON false
          WHERE seats IS (SELECT count(*) FROM person WHERE team.id = 1)`,
        rows: [["0"], ["0"]],
      },
    ],
  },
  {
    name: "a search does not convert its operand",
    steps: [
      "CREATE TABLE zone(code INT UNIQUE)",
      "CREATE TABLE address(id INTEGER PRIMARY KEY, zip TEXT)",
      "INSERT INTO zone VALUES (1234)",
      "INSERT INTO address VALUES (1, '01234')",
      {
        sql: "SELECT (SELECT count(*) FROM zone WHERE code = zip), zip FROM address GROUP BY zip",
        rows: [[1, "01234"]],
      },
      `INSERT INTO address VALUES (1, '001234') ON CONFLICT DO UPDATE SET zip = excluded.zip
        WHERE excluded.zip IN (SELECT code FROM zone)`,
      { sql: "SELECT zip FROM address", rows: [["001234"]] },
    ],
  },
  {
    name: "a correlated subquery in FROM keeps the collation and affinity of an outer subquery",
    steps: [
      "CREATE TABLE brand(name TEXT COLLATE NOCASE, rank INT)",
      "INSERT INTO brand VALUES ('acme', 1)",
      {
        sql: `SELECT (SELECT copy = 'ACME' FROM (SELECT name AS copy)),
          (SELECT copy = '1' FROM (SELECT rank AS copy)) FROM (SELECT name, rank FROM brand)`,
        rows: [[1, 1]],
      },
    ],
  },
];
