// Full-text tables and R*Trees. A comment describes the bug of the cases after it.
import { NEW_STREAM } from "../../support/sql_steps.js";

export default [
  // sql-78: FTS4 sets last_insert_rowid() to 0 when a later statement makes it flush.
  {
    name: "a flush of FTS4 keeps last_insert_rowid()",
    steps: [
      {
        sql: "CREATE VIRTUAL TABLE document USING fts4(body)",
        control: "CREATE VIRTUAL TABLE document USING fts5(body)",
      },
      "CREATE TABLE tag(document_id, name)",
      "BEGIN",
      "INSERT INTO document(rowid, body) VALUES (7, 'text')",
      "INSERT INTO tag SELECT last_insert_rowid(), 'new' WHERE true",
      "COMMIT",
      NEW_STREAM,
      { sql: "SELECT document_id FROM tag", rows: [[7]] },
    ],
  },
  // sql-154: After a write to a full-text table in the transaction, changes() is 1 in a statement
  // that follows an UPDATE of no row, so a guarded INSERT takes effect.
  ...["fts5", "fts4"].map((module) => ({
    name: `a full-text flush keeps changes(): ${module}`,
    steps: [
      `CREATE VIRTUAL TABLE note USING ${module}(body)`,
      "CREATE TABLE stock(id INTEGER PRIMARY KEY, quantity)",
      "CREATE TABLE sale(stock_id)",
      "INSERT INTO stock VALUES (1, 0)",
      "BEGIN",
      { sql: "INSERT INTO note VALUES ('gift wrap')", control: "SELECT 1" },
      "UPDATE stock SET quantity = quantity - 1 WHERE id = 1 AND quantity > 0",
      "INSERT INTO sale SELECT 1 WHERE changes() > 0",
      "COMMIT",
      { sql: "SELECT count(*) FROM sale", rows: [[0]] },
    ],
  })),
  // sql-148: With secure-delete, an UPDATE leaves a long position list in the index. LIKE finds
  // nothing in an UNINDEXED trigram column.
  {
    name: "FTS5 finds the right rows: secure-delete",
    steps: [
      "CREATE VIRTUAL TABLE log USING fts5(message)",
      { sql: "INSERT INTO log(log, rank) VALUES ('secure-delete', 1)", control: "SELECT 1" },
      "INSERT INTO log VALUES ('retry later'), ('retry now')",
      "UPDATE log SET message = replace(hex(zeroblob(140)), '00', 'retry ') WHERE rowid = 2",
      "UPDATE log SET message = 'sent' WHERE rowid = 2",
      { sql: "SELECT rowid FROM log('retry')", rows: [[1]] },
    ],
  },
  {
    name: "FTS5 finds the right rows: LIKE on an UNINDEXED trigram column",
    steps: [
      {
        sql: "CREATE VIRTUAL TABLE log USING fts5(message, host UNINDEXED, tokenize = trigram)",
        control: "CREATE VIRTUAL TABLE log USING fts5(message, host UNINDEXED)",
      },
      "INSERT INTO log VALUES ('started', 'eu-north-1')",
      { sql: "SELECT message FROM log WHERE host LIKE '%north%'", rows: [["started"]] },
    ],
  },
  {
    name: "FTS5 finds the right rows: secure-delete with detail = none",
    steps: [
      "CREATE VIRTUAL TABLE log USING fts5(message, detail = none)",
      { sql: "INSERT INTO log(log, rank) VALUES ('secure-delete', 1)", control: "SELECT 1" },
      "INSERT INTO log VALUES ('first retry'), ('started')",
      "UPDATE log SET message = 'last retry'",
      { sql: "SELECT rowid FROM log('retry')", rows: [[1], [2]] },
    ],
  },
  // sql-11: An FTS5 rank function that a rolled back transaction set stays in the pooled
  // connection, and ranks other streams' queries.
  {
    name: "ROLLBACK discards an FTS5 option",
    steps: [
      "CREATE VIRTUAL TABLE documents USING fts5(title, body)",
      "INSERT INTO documents VALUES ('x', 'y'), ('y', 'x z'), ('q', 'q'), ('q', 'q'), ('q', 'q')",
      NEW_STREAM,
      { sql: "SELECT rowid FROM documents('x') ORDER BY rank", rows: [[1], [2]] },
      NEW_STREAM,
      "BEGIN",
      {
        sql: "INSERT INTO documents(documents, rank) VALUES ('rank', 'bm25(1, 10)')",
        control: "SELECT 1",
      },
      "ROLLBACK",
      NEW_STREAM,
      { sql: "SELECT rowid FROM documents('x') ORDER BY rank", rows: [[1], [2]] },
    ],
  },
  // sql-214: RETURNING is computed before the module assigns the rowid, or ignores the row.
  ...[
    ["fts5(a, b)", "rowid"],
    ["fts4(a, b)", "docid"],
    ["rtree(id, a, b)", "id"],
  ].map(([module, rowidName]) => ({
    name: `RETURNING has the assigned rowid: ${module}`,
    steps: [
      `CREATE VIRTUAL TABLE t USING ${module}`,
      {
        sql: `INSERT INTO t(a, b) VALUES (1, 2), (3, 4) RETURNING rowid * 10 + ${rowidName}`,
        rows: [[11], [22]],
      },
      {
        sql: `INSERT OR IGNORE INTO t(${rowidName}, a, b) VALUES (2, 5, 6), (7, 5, 6) RETURNING rowid`,
        rows: [[7]],
      },
    ],
  })),
  ...[["10 AND 300"], ["25 AND 300", "10 AND 24"]].map((ranges) => ({
    name: `FTS5 finds a term after secure-delete has removed the next one: ${ranges.length} steps`,
    steps: [
      "CREATE VIRTUAL TABLE chat USING fts5(text)",
      "INSERT INTO chat(chat, rank) VALUES ('pgsz', 64), ('secure-delete', 1)",
      "INSERT INTO chat(rowid, text) SELECT value, 'hello' FROM generate_series(10, 300)",
      "INSERT INTO chat(rowid, text) VALUES (1, 'bye'), (400, 'see you'), (900, 'bye you')",
      "INSERT INTO chat(chat) VALUES ('optimize')",
      ...ranges.map((range) => `DELETE FROM chat WHERE rowid BETWEEN ${range}`),
      { sql: "SELECT rowid FROM chat('bye you')", rows: [[900]] },
      { sql: "SELECT rowid FROM chat('bye you') ORDER BY rowid DESC", rows: [[900]] },
      "INSERT INTO chat(chat) VALUES ('integrity-check')",
    ],
  })),
  {
    name: "FTS5 does not match the next term after secure-delete",
    steps: [
      "CREATE VIRTUAL TABLE note USING fts5(body)",
      "INSERT INTO note(note, rank) VALUES ('pgsz', 64), ('secure-delete', 1)",
      `INSERT INTO note(rowid, body)
        SELECT value, iif(value <= 300, 'apple', iif(value > 590, 'banana cherry', 'banana'))
        FROM generate_series(1, 600)`,
      "INSERT INTO note(note) VALUES ('optimize')",
      "DELETE FROM note WHERE rowid BETWEEN 200 AND 300",
      { sql: "SELECT count(*) FROM note('apple cherry')", rows: [[0]] },
      { sql: "SELECT count(*) FROM note('cherry NOT apple')", rows: [[10]] },
      { sql: "SELECT count(*) FROM note('apple') WHERE rowid > 190", rows: [[9]] },
      "INSERT INTO note(note) VALUES ('integrity-check')",
    ],
  },
];
