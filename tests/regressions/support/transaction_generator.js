// Random transactions for transaction_checker.js. A statement is { sql, kind, pinInputs }.
// `pinInputs(row, pinsRowid)` returns its SQL with the rowid and random values of the first result row.

const ARCHIVED_ROW_COUNT = 1000;

// No result shows the rows of `messages`, and a trigger deletes each of them. `deliveries` records them.
export const SCHEMA = `
  CREATE TABLE marks(position INTEGER PRIMARY KEY, transaction_id UNIQUE) WITHOUT ROWID;
  CREATE TABLE cells(id PRIMARY KEY, value CHECK (value < 40)) WITHOUT ROWID;
  CREATE TABLE items(id INTEGER PRIMARY KEY, tag UNIQUE, value, nonce);
  CREATE TABLE serials(id INTEGER PRIMARY KEY AUTOINCREMENT, tag UNIQUE, value, nonce);
  CREATE TABLE events(id INTEGER PRIMARY KEY AUTOINCREMENT, tag, value, nonce);
  CREATE TABLE links(item_id, cell_id REFERENCES cells ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED);
  CREATE TABLE audit(value);
  CREATE VIRTUAL TABLE documents USING fts5(body);
  CREATE VIRTUAL TABLE boxes USING rtree(id, low, high);
  CREATE TRIGGER audit_cells AFTER UPDATE ON cells WHEN new.value % 3 = 0 BEGIN
    INSERT INTO audit VALUES (new.value);
  END;
  CREATE TRIGGER audit_events AFTER INSERT ON events BEGIN INSERT INTO audit VALUES (new.value); END;
  CREATE TABLE messages(id INTEGER PRIMARY KEY AUTOINCREMENT, created);
  CREATE TABLE deliveries(sequence PRIMARY KEY, message_id, created, mark_position) WITHOUT ROWID;
  -- It excludes UPDATE OR FAIL, whose failure does not store the sequence in SQLite either.
  CREATE TRIGGER send_message AFTER UPDATE ON cells
  WHEN old.value % 2 AND new.value != old.value + 15 BEGIN
    INSERT INTO messages VALUES (NULL, julianday());
  END;
  CREATE TRIGGER deliver_message AFTER INSERT ON messages BEGIN
    INSERT INTO deliveries VALUES ((SELECT ifnull(max(sequence), 0) + 1 FROM deliveries), new.id,
      new.created, (SELECT ifnull(max(position), 0) + 1 FROM marks));
    DELETE FROM messages;
  END;
  CREATE TABLE archive(id INTEGER PRIMARY KEY, body);
  WITH RECURSIVE n(i) AS (VALUES (0) UNION ALL SELECT i + 1 FROM n LIMIT ${ARCHIVED_ROW_COUNT})
    INSERT INTO archive SELECT i, randomblob(2100) FROM n;
  WITH RECURSIVE n(i) AS (VALUES (0) UNION ALL SELECT i + 1 FROM n LIMIT 30)
    INSERT INTO cells SELECT i, 0 FROM n;`;

export const STATE_QUERIES = [
  ...["marks", "cells", "items", "serials", "events", "links", "audit", "boxes"].map(
    (table) => `SELECT * FROM ${table} ORDER BY 1${table === "audit" ? "" : ", 2"}`,
  ),
  "SELECT rowid, body FROM documents WHERE documents MATCH 'common' ORDER BY 1",
  "SELECT name FROM sqlite_schema ORDER BY 1",
  "PRAGMA user_version",
];

/** Each query returns the messages that show its violation. */
export const DELIVERY_RULES = {
  "an AUTOINCREMENT id was used twice":
    "SELECT message_id FROM deliveries GROUP BY message_id HAVING count(*) > 1",
  "a transaction's time fell": `SELECT later.message_id FROM deliveries later JOIN deliveries earlier
    ON earlier.sequence = later.sequence - 1
    WHERE earlier.mark_position = later.mark_position AND earlier.created > later.created`,
};

/** The distance between an explicit rowid and the highest one before it. */
export const EXPLICIT_ROWID_STEP = 5000;

function buildInsert(table, tag, value, upsert = "") {
  const buildSql = (id, nonce) =>
    `INSERT INTO ${table} (id, tag, value, nonce) VALUES (${id}, ${tag}, ${value}, ${nonce})
       ${upsert} RETURNING id, nonce`;
  return {
    sql: buildSql("NULL", "hex(randomblob(4)) || random() || strftime('%f')"),
    table,
    pinInputs: ([id, nonce], pinsRowid) =>
      buildSql(
        pinsRowid ? `(SELECT ${id} WHERE ${id} NOT IN (SELECT id FROM ${table}))` : "NULL",
        `'${nonce}'`,
      ),
    mayUpdate: upsert !== "",
  };
}

// RETURNING does not report the rowid of a virtual table, so `last_insert_rowid` does.
function buildVirtualInsert(table, columns, values) {
  const buildSql = (id) => `INSERT INTO ${table} (${columns}) VALUES (${id}, ${values})`;
  return {
    sql: buildSql("NULL"),
    pinInputs: ([id], pinsRowid) => buildSql(pinsRowid ? id : "NULL"),
  };
}

/** Statements whose results no other transaction changes. */
export function drawIndependentInserts(random) {
  const value = random.drawInteger(30);
  return random.drawElement([
    [buildInsert("events", 0, value)],
    [buildInsert("events", 0, value), { sql: "SELECT last_insert_rowid(), changes()" }],
    [buildVirtualInsert("documents", "rowid, body", `'common word${value}'`)],
    [buildVirtualInsert("boxes", "id, low, high", `${value}, ${value + 2}`)],
  ]);
}

export function drawStatements(random) {
  const [cell, otherCell] = [random.drawInteger(32), random.drawInteger(32)];
  const [tag, value] = [random.drawInteger(60), random.drawInteger(30)];
  const table = random.drawElement(["items", "serials"]);
  const lastRowid = `(SELECT ifnull(max(id), 0) FROM ${table})`;
  const common = [
    `SELECT value FROM cells WHERE id = ${cell}`,
    `SELECT value FROM cells WHERE id = ${cell}`,
    `UPDATE cells SET value = ${value} WHERE id = ${cell}`,
    `UPDATE cells SET value = value + 1 WHERE id = ${cell}`,
    `UPDATE cells SET value = (value + 7) % 30 WHERE id = ${cell} RETURNING value`,
    [`UPDATE cells SET value = 1 WHERE value = ${value}`, "SELECT changes()"],
    `INSERT INTO cells VALUES (${cell}, 1) ON CONFLICT DO UPDATE SET value = value / 2`,
    buildInsert(table, tag, value),
    buildInsert(table, "NULL", value),
    buildInsert(table, tag, value, "ON CONFLICT (tag) DO UPDATE SET value = value + 1"),
    `DELETE FROM ${table} WHERE tag = ${tag} OR (tag IS NULL AND value = ${value})`,
    `SELECT id, value FROM ${table} WHERE tag = ${tag}`,
    drawIndependentInserts(random),
    "INSERT INTO messages VALUES (NULL, julianday())",
    // Its page is rarely cached after a takeover.
    [
      `SELECT length(body) FROM archive WHERE id = ${random.drawInteger(ARCHIVED_ROW_COUNT)}`,
      "INSERT INTO messages VALUES (NULL, julianday())",
    ],
    [
      buildInsert("items", "NULL", value),
      `INSERT INTO links VALUES (last_insert_rowid(), ${cell})`,
    ],
    random.drawElement(["SAVEPOINT a", "SAVEPOINT b", "ROLLBACK TO a", "RELEASE b"]),
    ["SAVEPOINT c", buildInsert(table, "NULL", value), "ROLLBACK TO c"],
  ];
  const rare = [
    `UPDATE OR FAIL cells SET value = value + 15 WHERE id BETWEEN ${cell} AND ${cell + 2}`,
    `UPDATE cells SET value = value + 20 WHERE id IN (${cell}, ${otherCell})`,
    `DELETE FROM cells WHERE id = ${cell}`,
    "INSERT INTO messages VALUES ((SELECT max(message_id) + 1 FROM deliveries), julianday())",
    `DELETE FROM ${table} WHERE id = ${lastRowid}`,
    `INSERT INTO ${table} (id, value) VALUES (${lastRowid} + ${EXPLICIT_ROWID_STEP}, ${value})`,
    `SELECT count(*) FROM ${table} WHERE value = ${value}`,
    `SELECT count(*) FROM audit WHERE value = ${value}`,
    `SELECT rowid FROM documents WHERE documents MATCH 'word${value}' ORDER BY 1`,
    `DELETE FROM documents WHERE documents MATCH 'word${value}'`,
    `SELECT id FROM boxes WHERE low = ${value} ORDER BY 1`,
    `DELETE FROM boxes WHERE low = ${value}`,
    `SELECT abs(-9223372036854775807 - value % 2) > 0 FROM cells WHERE id = ${cell}`,
    `SELECT value, printf('%.*c', 40000, 'x') FROM cells WHERE id BETWEEN ${cell} AND ${cell + 2}`,
    {
      kind: "sequence",
      sql: `UPDATE cells SET value = 2 WHERE value = ${value}; DELETE FROM links WHERE cell_id = ${cell};
            INSERT INTO cells VALUES (${otherCell}, 3); SELECT 1`,
    },
    "PRAGMA user_version",
    "SELECT * FROM scratch ORDER BY 1",
    `INSERT INTO scratch SELECT value FROM cells WHERE id = ${cell}`,
    random.drawElement([
      `PRAGMA user_version = ${value}`,
      "CREATE TABLE IF NOT EXISTS scratch(value)",
      "DROP TABLE IF EXISTS scratch",
      "CREATE INDEX IF NOT EXISTS item_values ON items(value)",
      "DROP INDEX IF EXISTS item_values",
    ]),
  ];
  return [random.drawElement(random.drawBoolean(0.7) ? common : rare)]
    .flat()
    .map((statement) => (typeof statement === "string" ? { sql: statement } : statement));
}

/** Records the order of commits, and makes each of them advance the LSN by one. */
export const buildMark = (transactionId) => ({
  sql: `INSERT INTO marks SELECT ifnull(max(position), 0) + 1, '${transactionId}' FROM marks`,
});
