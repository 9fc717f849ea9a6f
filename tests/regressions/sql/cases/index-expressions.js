// Indexes on expressions and virtual columns. A comment describes the bug of the cases after it.
import { NEW_STREAM, VERIFY } from "../../support/sql_steps.js";

export default [
  // sql-90: INSERT computes an index entry from a value with the JSON subtype, which the stored row
  // lacks.
  {
    name: "an entry ignores the JSON subtype of a written value",
    steps: [
      {
        sql: "CREATE TABLE t(a, g AS (json_array(a)) STORED)",
        control: "CREATE TABLE t(a, g AS (quote(a)) STORED)",
      },
      "CREATE INDEX i ON t(json_array(g))",
      "INSERT INTO t VALUES (1)",
      NEW_STREAM,
      {
        sql: "SELECT json_array(g) FROM t INDEXED BY i",
        rows: [['["[1]"]']],
        controlRows: [['["1"]']],
      },
      {
        sql: "SELECT json_array(g) FROM t NOT INDEXED",
        rows: [['["[1]"]']],
        controlRows: [['["1"]']],
      },
      VERIFY,
    ],
  },
  // sql-92: A virtual column loses its JSON subtype if a query reads it from an index.
  {
    name: "an indexed virtual column keeps its subtype",
    steps: [
      "CREATE TABLE t(a, g AS (json_array(a)))",
      { sql: "CREATE INDEX i ON t(g)", control: "CREATE INDEX i ON t(a)" },
      "INSERT INTO t VALUES (1)",
      NEW_STREAM,
      { sql: "SELECT json_array(g) FROM t INDEXED BY i", rows: [["[[1]]"]] },
      { sql: "SELECT json_array(g) FROM t NOT INDEXED", rows: [["[[1]]"]] },
      VERIFY,
    ],
  },
  // sql-106: An indexed virtual column loses its JSON subtype as an aggregate's argument, and
  // through a view.
  {
    name: "an aggregate and a view keep the subtype of an indexed column",
    steps: [
      "CREATE TABLE t (a, g AS (json_array(a)))",
      { sql: "CREATE INDEX i ON t (g)", control: "CREATE INDEX i ON t (a)" },
      "CREATE VIEW v AS SELECT g FROM t WHERE g > ''",
      "INSERT INTO t VALUES (1)",
      { sql: "SELECT json_group_array(g) FROM t WHERE g > ''", rows: [["[[1]]"]] },
      { sql: "SELECT json_array(g) FROM v", rows: [["[[1]]"]] },
    ],
  },
  // sql-130: An aggregate whose argument and ORDER BY are the same indexed JSON expression returns
  // strings instead of nested JSON.
  {
    name: "an ordered aggregate keeps the subtype of an indexed expression",
    steps: [
      "CREATE TABLE t(k, a)",
      "INSERT INTO t VALUES (1, 4)",
      NEW_STREAM,
      { sql: "CREATE INDEX i ON t(k, json_array(a))", control: null },
      NEW_STREAM,
      {
        sql: "SELECT json_group_array(json_array(a) ORDER BY json_array(a)) FROM t WHERE k = 1",
        rows: [["[[4]]"]],
      },
    ],
  },
  // sql-132: An aggregate reads its argument from the index of a TEXT column with the same
  // expression, and so compares numbers as text.
  {
    name: "an aggregate ignores an entry of another affinity",
    steps: [
      "CREATE TABLE t(k, document, x TEXT AS (document ->> 'x'))",
      `INSERT INTO t VALUES (1, '{"x": 9}'), (1, '{"x": 10}')`,
      NEW_STREAM,
      { sql: "CREATE INDEX i ON t(k, x)", control: null },
      NEW_STREAM,
      { sql: "SELECT quote(max(document ->> 'x')) FROM t GROUP BY k", rows: [["10"]] },
      {
        sql: "SELECT quote(max(document ->> 'x')) FROM t WHERE k = 1 GROUP BY typeof(document)",
        rows: [["10"]],
      },
    ],
  },
  // sql-120: An aggregate reads NULL for an indexed expression in the unmatched rows of a FULL
  // JOIN.
  {
    name: "an aggregate of a FULL JOIN reads an indexed expression",
    steps: [
      "CREATE TABLE t(k, a, b)",
      "CREATE TABLE u(x)",
      "INSERT INTO t VALUES (1, 10, 20), (2, 30, 40)",
      NEW_STREAM,
      { sql: "CREATE INDEX i ON t(k, a + b)", control: null },
      NEW_STREAM,
      { sql: "SELECT sum(a + b) FROM u FULL JOIN t ON x = k GROUP BY k", rows: [[30], [70]] },
    ],
  },
  // sql-120: A subquery in an aggregate reads NULL for an indexed expression if GROUP BY sorts.
  {
    name: "a subquery in an aggregate reads an indexed expression",
    steps: [
      "CREATE TABLE t(k, a, b)",
      "INSERT INTO t VALUES (1, 10, 20), (1, 30, 40)",
      NEW_STREAM,
      { sql: "CREATE INDEX i ON t(k, a + b)", control: null },
      NEW_STREAM,
      { sql: "SELECT sum((SELECT a + b)) FROM t WHERE k = 1 GROUP BY a", rows: [[30], [70]] },
    ],
  },
];
