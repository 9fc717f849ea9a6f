// FTS5 ignores `rowid = ?` beside MATCH unless the value is an integer, and @libsql/client sends each JavaScript
// number as a float. CONTROL=1 casts the argument to INTEGER.
// Bug id: sql-142.
import { requirePackage } from "../support/harness.js";
import { checkSqlCases } from "../support/sql_cases.js";

const CASES = [
  {
    name: "SELECT",
    statements: [
      "CREATE VIRTUAL TABLE note USING fts5(body)",
      "INSERT INTO note(rowid, body) VALUES (10, 'pay rent'), (20, 'pay tax'), (30, 'pay bills')",
      [
        { sql: "SELECT rowid FROM note WHERE body MATCH 'pay' AND rowid = ?", args: [20] },
        {
          sql: "SELECT rowid FROM note WHERE body MATCH 'pay' AND rowid = CAST(ifnull(?, 0) AS INTEGER)",
          args: [20],
        },
      ],
    ],
    expected: [[20]],
  },
  {
    name: "DELETE",
    statements: [
      "CREATE VIRTUAL TABLE note USING fts5(body)",
      "INSERT INTO note(rowid, body) VALUES (10, 'pay rent'), (20, 'pay tax'), (30, 'pay bills')",
      [
        { sql: "DELETE FROM note WHERE body MATCH 'pay' AND rowid = ?", args: [20] },
        {
          sql: "DELETE FROM note WHERE body MATCH 'pay' AND rowid = CAST(ifnull(?, 0) AS INTEGER)",
          args: [20],
        },
      ],
      "SELECT rowid FROM note",
    ],
    expected: [[10], [30]],
  },
  {
    name: "a NULL rowid",
    statements: [
      "CREATE VIRTUAL TABLE note USING fts5(body)",
      "INSERT INTO note(rowid, body) VALUES (10, 'pay rent'), (20, 'pay tax'), (30, 'pay bills')",
      [
        { sql: "DELETE FROM note WHERE body MATCH 'pay' AND rowid = ?", args: [null] },
        {
          sql: "DELETE FROM note WHERE body MATCH 'pay' AND rowid = CAST(ifnull(?, 0) AS INTEGER)",
          args: [null],
        },
      ],
      "SELECT count(*) FROM note",
    ],
    expected: [[3]],
  },
];

await checkSqlCases(CASES, async (cluster, node, database, statements) => {
  const client = requirePackage("@libsql/client").createClient({
    url: `${node.url}/db/${database}/`,
  });
  return (await client.batch(statements, "write")).at(-1).rows.map((row) => Array.from(row));
});
