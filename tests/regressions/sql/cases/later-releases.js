// R4: faults of SQLite 3.53.4 that its later versions describe.

export default [
  {
    name: "DISTINCT with NULLS FIRST or LAST returns both kinds of value",
    steps: [
      "CREATE TABLE lead(source TEXT)",
      "CREATE INDEX lead_source ON lead(source)",
      "INSERT INTO lead SELECT iif(value % 2, 'ad', NULL) FROM generate_series(1, 100)",
      "ANALYZE",
      {
        sql: "SELECT DISTINCT source FROM lead ORDER BY source NULLS LAST",
        rows: [["ad"], [null]],
      },
      {
        sql: "SELECT DISTINCT source FROM lead ORDER BY source DESC NULLS FIRST",
        rows: [[null], ["ad"]],
      },
    ],
  },
  {
    name: "an outer join keeps the constant of a partial index",
    steps: [
      "CREATE TABLE booking(status INT, room)",
      "CREATE INDEX active_booking ON booking(room) WHERE status = abs(4)",
      "INSERT INTO booking VALUES (4, 1), (4, 3)",
      {
        sql: "SELECT status FROM generate_series(1, 3) LEFT JOIN booking ON status = abs(4) AND room = value",
        rows: [[4], [null], [4]],
      },
    ],
  },
  {
    name: "a LEFT JOIN to VALUES matches after an unmatched row",
    steps: [
      "CREATE TABLE cart(total)",
      "INSERT INTO cart VALUES (0), (9)",
      {
        sql: "SELECT bonus FROM cart LEFT JOIN (SELECT 5 AS bonus FROM (VALUES (1), (2))) ON total > 0",
        rows: [[null], [5], [5]],
      },
    ],
  },
  {
    name: "a RIGHT JOIN in UNION ALL does not affect its other parts",
    steps: [
      "CREATE TABLE draft(id)",
      "CREATE TABLE issue(id)",
      "INSERT INTO issue VALUES (1)",
      {
        sql: `SELECT * FROM (SELECT 'hidden' FROM issue WHERE (SELECT false)
          UNION ALL SELECT 'shown' FROM draft RIGHT JOIN issue ON false)`,
        rows: [["shown"]],
      },
    ],
  },
  {
    name: "an automatic index keeps rows that differ only in case",
    steps: [
      "CREATE TABLE label(team, name TEXT, PRIMARY KEY (team, name)) WITHOUT ROWID",
      "CREATE TABLE filter(name TEXT COLLATE NOCASE)",
      "INSERT INTO label VALUES (1, 'bug'), (1, 'BUG')",
      "INSERT INTO filter VALUES ('Bug')",
      {
        sql: "SELECT count(team) FROM filter CROSS JOIN label ON filter.name = label.name",
        rows: [[2]],
      },
    ],
  },
];
