// STORED and virtual columns. A comment describes the bug of the cases after it.
import { NEW_STREAM, VERIFY } from "../../support/sql_steps.js";

export default [
  // sql-95: A virtual column loses its JSON subtype in the sort of a GROUP BY, so
  // json_group_array() quotes it unless an index replaces that sort.
  {
    name: "GROUP BY keeps the subtype of a virtual column",
    steps: [
      "CREATE TABLE t(a, g AS (json_array(a)))",
      "CREATE INDEX i ON t(a)",
      "INSERT INTO t VALUES (1)",
      NEW_STREAM,
      {
        sql: "SELECT json_group_array(g) FROM t INDEXED BY i GROUP BY a",
        control: "SELECT json_group_array(json(g)) FROM t INDEXED BY i GROUP BY a",
        rows: [["[[1]]"]],
      },
      {
        sql: "SELECT json_group_array(g) FROM t NOT INDEXED GROUP BY a",
        control: "SELECT json_group_array(json(g)) FROM t NOT INDEXED GROUP BY a",
        rows: [["[[1]]"]],
      },
    ],
  },
  // sql-123: ORDER BY returns a whole number in a virtual REAL column as an INTEGER.
  {
    name: "ORDER BY keeps the type of a virtual REAL column",
    steps: [
      {
        sql: "CREATE TABLE t(a, g REAL AS (a + 1) VIRTUAL)",
        control: "CREATE TABLE t(a, g REAL AS (a + 1) STORED)",
      },
      "INSERT INTO t VALUES (2)",
      NEW_STREAM,
      { sql: "SELECT g FROM t ORDER BY a", rows: [[{ real: 3.0 }]] },
    ],
  },
  // sql-107: A STORED column embeds another one's JSON. An UPDATE of only the outer column's input
  // turns the object into a string.
  {
    name: "an UPDATE keeps the nested JSON of a STORED column",
    steps: [
      `CREATE TABLE person (name TEXT, city TEXT, address TEXT AS (json_object('city', city)) STORED,
     document TEXT AS (json_object('name', name, 'address', address)) STORED)`,
      "INSERT INTO person VALUES ('a', 'Oslo'), ('b', 'Oslo')",
      {
        sql: "UPDATE person SET name = 'b' WHERE name = 'a'",
        control: "UPDATE person SET name = 'b', city = city WHERE name = 'a'",
      },
      {
        sql: "SELECT document FROM person",
        rows: [
          ['{"name":"b","address":{"city":"Oslo"}}'],
          ['{"name":"b","address":{"city":"Oslo"}}'],
        ],
      },
    ],
  },
  // sql-91: An UPDATE of another column computes a different value for a STORED column, and does
  // not update its index.
  {
    name: "an UPDATE keeps a recomputed STORED column indexed",
    steps: [
      "CREATE TABLE t(a, b, g AS (json_array(a)) STORED)",
      "CREATE INDEX i ON t(g)",
      "INSERT INTO t VALUES (json_array(1), 0)",
      { sql: "UPDATE t SET b = 1 WHERE true", control: "UPDATE t SET b = 1 WHERE false" },
      NEW_STREAM,
      { sql: "SELECT g FROM t INDEXED BY i", rows: [['["[1]"]']], controlRows: [["[[1]]"]] },
      { sql: "SELECT g FROM t NOT INDEXED", rows: [['["[1]"]']], controlRows: [["[[1]]"]] },
      VERIFY,
    ],
  },
  // sql-151: An UPDATE of a column that no constraint uses deletes another row, because it computes
  // a UNIQUE STORED column again without the JSON subtype.
  {
    name: "a recomputed STORED column replaces no row",
    steps: [
      "CREATE TABLE post(id INTEGER PRIMARY KEY, tags, view_count, document AS (json_array(tags)) STORED UNIQUE ON CONFLICT REPLACE)",
      "INSERT INTO post VALUES (1, json('[1]'), 0)",
      {
        sql: "INSERT INTO post VALUES (2, '[1]', 0)",
        control: "INSERT INTO post VALUES (2, '[2]', 0)",
      },
      {
        sql: "UPDATE post SET view_count = 1 WHERE id = 1",
        error: "SQLITE_CONSTRAINT: UNIQUE constraint failed: post.document",
      },
      {
        sql: "SELECT id, view_count FROM post ORDER BY id",
        rows: [
          [1, 0],
          [2, 0],
        ],
        controlRows: [
          [1, 1],
          [2, 0],
        ],
      },
    ],
  },
  // sql-91: An UPDATE of another column changes a STORED column with a JSON input, and does not
  // check its constraints.
  {
    name: "a recomputed STORED column obeys its constraint: CHECK",
    steps: [
      "CREATE TABLE post(tags, view_count, document AS (json_array(tags)) STORED CHECK (document = '[[1]]'))",
      "INSERT INTO post VALUES (json_array(1), 0)",
      {
        sql: "UPDATE post SET view_count = 1",
        control: "SELECT 1",
        error: "SQLITE_CONSTRAINT: CHECK constraint failed: document = '[[1]]'",
      },
      { sql: "PRAGMA integrity_check", rows: [["ok"]] },
    ],
  },
  {
    name: "a recomputed STORED column obeys its constraint: foreign key",
    steps: [
      "CREATE TABLE template(document PRIMARY KEY)",
      "INSERT INTO template VALUES ('[[1]]')",
      "CREATE TABLE post(tags, view_count, document AS (json_array(tags)) STORED REFERENCES template)",
      "INSERT INTO post VALUES (json_array(1), 0)",
      {
        sql: "UPDATE post SET view_count = 1",
        control: "SELECT 1",
        error:
          "SQLITE_CONSTRAINT: the UPDATE would change the generated column post.document, which a foreign key uses, without assigning any of its inputs; assign one too",
      },
      "PRAGMA foreign_key_check",
    ],
  },
  {
    name: "a recomputed STORED column obeys its constraint: parent key",
    steps: [
      "CREATE TABLE post(tags, view_count, document AS (json_array(tags)) STORED UNIQUE)",
      "CREATE TABLE link(document REFERENCES post(document) ON UPDATE CASCADE)",
      "INSERT INTO post VALUES (json_array(1), 0)",
      "INSERT INTO link VALUES ('[[1]]')",
      {
        sql: "UPDATE post SET view_count = 1",
        error:
          "SQLITE_CONSTRAINT: the UPDATE would change the generated column post.document, which a foreign key uses, without assigning any of its inputs; assign one too",
      },
      "UPDATE post SET view_count = 1, tags = tags",
      "UPDATE post SET view_count = 2",
      "PRAGMA foreign_key_check",
    ],
  },
  // sql-212: Before a BEFORE UPDATE trigger, an input of a generated column is NULL unless the trigger or SET names it.
  {
    name: "a BEFORE trigger reads a generated column",
    steps: [
      "CREATE TABLE t(a, b, g AS (a + b))",
      "CREATE TABLE audit(value)",
      "CREATE TRIGGER record BEFORE UPDATE ON t BEGIN INSERT INTO audit VALUES (new.g); END",
      "INSERT INTO t VALUES (1, 2)",
      "UPDATE t SET a = 10",
      { sql: "SELECT value FROM audit", rows: [[12]] },
    ],
  },
  {
    name: "a BEFORE trigger causes no error in a generated column that it does not read",
    steps: [
      "CREATE TABLE t(label, value, g AS (json_object(label, value)))",
      "CREATE TRIGGER inspect BEFORE UPDATE ON t BEGIN SELECT new.value; END",
      "INSERT INTO t VALUES ('a', 1)",
      "UPDATE t SET value = 2",
    ],
  },
  // sql-215: An untyped STORED column stores a whole number of a generated REAL column as an INTEGER.
  {
    name: "an untyped STORED column keeps the type of a generated REAL",
    steps: [
      "CREATE TABLE t(a, g REAL AS (a + 1), s AS (g) STORED)",
      "INSERT INTO t VALUES (2)",
      { sql: "SELECT s FROM t", rows: [[{ real: 3 }]] },
    ],
  },
];
