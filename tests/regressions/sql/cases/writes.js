// The atomicity of statements, table copies and session PRAGMAs. A comment describes the bug of the cases after it.
import { NEW_STREAM } from "../../support/sql_steps.js";

export default [
  // sql-140: In a transaction, a failed statement keeps some of its changes, and COMMIT makes them
  // durable.
  {
    name: "a failed statement keeps no change: a STRICT type error in an INSERT",
    steps: [
      "CREATE TABLE stock(quantity INT) STRICT",
      { sql: "BEGIN", control: "SELECT 1" },
      {
        sql: "INSERT INTO stock VALUES (40), (0.5)",
        error: "SQLITE_CONSTRAINT: cannot store REAL value in INT column stock.quantity",
      },
      "COMMIT",
      { sql: "SELECT count(*) FROM stock", rows: [[0]] },
    ],
  },
  {
    name: "a failed statement keeps no change: a STRICT type error in an UPDATE",
    steps: [
      "CREATE TABLE stock(quantity INT) STRICT",
      "INSERT INTO stock VALUES (40), (7)",
      { sql: "BEGIN", control: "SELECT 1" },
      {
        sql: "UPDATE stock SET quantity = quantity / 2.0",
        error: "SQLITE_CONSTRAINT: cannot store REAL value in INT column stock.quantity",
      },
      "COMMIT",
      { sql: "SELECT * FROM stock", rows: [[40], [7]] },
    ],
  },
  {
    name: "a failed statement keeps no change: an error of a table function",
    steps: [
      "CREATE TABLE upload(body)",
      "CREATE TABLE item(sku)",
      "INSERT INTO upload VALUES ('[71]'), ('truncated')",
      { sql: "BEGIN", control: "SELECT 1" },
      {
        sql: "INSERT INTO item SELECT atom FROM upload, json_each(body)",
        error: "SQLITE_ERROR: malformed JSON",
      },
      "COMMIT",
      { sql: "SELECT count(*) FROM item", rows: [[0]] },
    ],
  },
  {
    name: "a failed statement keeps no change: a rowid that is no integer",
    steps: [
      "CREATE TABLE item(sku)",
      { sql: "BEGIN", control: "SELECT 1" },
      {
        sql: "REPLACE INTO item(rowid, sku) VALUES (8, 71), (8.5, 72)",
        error: "SQLITE_MISMATCH: datatype mismatch",
      },
      "COMMIT",
      { sql: "SELECT count(*) FROM item", rows: [[0]] },
    ],
  },
  {
    name: "a failed statement keeps no change: an index expression that fails after REPLACE has deleted a row",
    steps: [
      "CREATE TABLE item(sku, delta)",
      "CREATE INDEX magnitude ON item(abs(delta))",
      "CREATE UNIQUE INDEX unique_sku ON item(sku)",
      "INSERT INTO item VALUES (71, -4)",
      { sql: "BEGIN", control: "SELECT 1" },
      { sql: "REPLACE INTO item VALUES (71, 1 << 63)", error: "SQLITE_ERROR: integer overflow" },
      "COMMIT",
      { sql: "SELECT delta FROM item", rows: [[-4]] },
    ],
  },
  // sql-146: After a failed statement, a write that changes no row discards committed changes of a
  // temporary table that has spilled.
  {
    name: "a spilled temporary table keeps a committed UPDATE",
    steps: [
      "CREATE TEMP TABLE staging(state NOT NULL, body)",
      "WITH RECURSIVE counter(n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM counter WHERE n < 7000) INSERT INTO staging SELECT 'todo', zeroblob(3500) FROM counter",
      "UPDATE staging SET state = 'done' WHERE rowid <= 60",
      {
        sql: "UPDATE staging SET state = iif(rowid < 450, 'busy') WHERE rowid > 120",
        error: "SQLITE_CONSTRAINT: NOT NULL constraint failed: staging.state",
      },
      { sql: "UPDATE staging SET body = NULL WHERE rowid = 0", control: "SELECT 1" },
      { sql: "SELECT max(state) FROM staging", rows: [["todo"]] },
      { sql: "SELECT sum(state = 'done') FROM staging", rows: [[60]] },
    ],
  },
  // sql-161: INSERT ... SELECT * copies records that have another column order or type.
  {
    name: "INSERT ... SELECT * converts its rows: a UNIQUE index with the key of the destination",
    steps: [
      "CREATE TABLE source(a NOT NULL UNIQUE, b, c, PRIMARY KEY(c, b)) WITHOUT ROWID",
      "CREATE TABLE destination(a PRIMARY KEY, b, c) WITHOUT ROWID",
      "INSERT INTO source VALUES (1, 2, 3)",
      {
        sql: "INSERT INTO destination SELECT * FROM source",
        control: "INSERT INTO destination SELECT * FROM source WHERE 1",
      },
      { sql: "SELECT * FROM destination", rows: [[1, 2, 3]] },
    ],
  },
  {
    name: "INSERT ... SELECT * converts its rows: ANY to BLOB",
    steps: [
      "CREATE TABLE source(a ANY) STRICT",
      "CREATE TABLE destination(a BLOB) STRICT",
      "INSERT INTO source VALUES (1)",
      {
        sql: "INSERT INTO destination SELECT * FROM source",
        control: "INSERT INTO destination SELECT * FROM source WHERE 1",
        error: "SQLITE_CONSTRAINT: cannot store INT value in BLOB column destination.a",
      },
      "SELECT * FROM destination",
    ],
  },
  // pool-03: With LIKE in a partial index, the outcome of a request that sets case_sensitive_like
  // depends on its pooled connection.
  {
    name: "case_sensitive_like has the same effect on each pooled connection",
    steps: [
      "CREATE TABLE users(email TEXT)",
      {
        sql: "CREATE INDEX staff ON users(email) WHERE email LIKE '%@corp'",
        control: "CREATE INDEX staff ON users(email) WHERE email GLOB '*@corp'",
      },
      NEW_STREAM,
      "PRAGMA case_sensitive_like = ON",
      {
        sql: "INSERT INTO users VALUES ('ann@CORP')",
        error:
          "SQLITE_ERROR: an index or generated column uses LIKE, so case_sensitive_like must be OFF: malformed database schema (staff) - non-deterministic functions prohibited in partial index WHERE clauses",
      },
      NEW_STREAM,
      "PRAGMA case_sensitive_like = ON",
      {
        sql: "INSERT INTO users VALUES ('ann@CORP')",
        error:
          "SQLITE_ERROR: an index or generated column uses LIKE, so case_sensitive_like must be OFF: malformed database schema (staff) - non-deterministic functions prohibited in partial index WHERE clauses",
      },
      NEW_STREAM,
      { sql: "PRAGMA integrity_check", rows: [["ok"]] },
    ],
  },
  // sql-217: After INSERT ... SELECT * into an empty table with a unique index, a trigger skips its remaining statements.
  {
    name: "a trigger continues after INSERT ... SELECT *",
    steps: [
      "CREATE TABLE source(a UNIQUE)",
      "CREATE TABLE destination(a UNIQUE)",
      "CREATE TABLE event(a)",
      "CREATE TABLE audit(a)",
      "CREATE TRIGGER copy AFTER INSERT ON event BEGIN INSERT INTO destination SELECT * FROM source; INSERT INTO audit VALUES (new.a); END",
      "INSERT INTO event VALUES (7)",
      { sql: "SELECT a FROM audit", rows: [[7]] },
    ],
  },
  // sql-216: PRAGMA max_page_count succeeds without effect.
  {
    name: "max_page_count limits the writes of its stream",
    steps: [
      "CREATE TABLE t(a)",
      "PRAGMA max_page_count = 20",
      "PRAGMA max_page_count = 0",
      { sql: "PRAGMA max_page_count", rows: [[20]] },
      {
        sql: "INSERT INTO t VALUES (zeroblob(1000000))",
        error:
          "SQLITE_FULL: database or disk is full (the database size limit is 68719476736 bytes) (the stream's max_page_count is 20)",
      },
      "INSERT INTO t VALUES (zeroblob(10000))",
      {
        sql: "PRAGMA temp.max_page_count = 20",
        error: "SQLITE_AUTH: setting PRAGMA temp.max_page_count is not allowed",
      },
      NEW_STREAM,
      "PRAGMA max_page_count = 20",
      NEW_STREAM,
      "INSERT INTO t VALUES (zeroblob(1000000))",
      "BEGIN",
      "DELETE FROM t",
      "PRAGMA max_page_count = 1",
      "INSERT INTO t VALUES (zeroblob(900000))",
      "COMMIT",
      "PRAGMA max_page_count = 0x7fffffffff",
      { sql: "PRAGMA max_page_count", rows: [[2 ** 24]] },
    ],
  },
];
