// FTS5 ignores `rowid = ?` beside MATCH unless the value is an integer, and @libsql/client sends each JavaScript
// number as a float. CONTROL=1 casts the argument to INTEGER.
// Bug id: sql-142.
import { IS_CONTROL, reportVerdict, requirePackage } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

// A statement that is an array has the form [trigger, control].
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

const { createClient } = requirePackage("@libsql/client");
const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
const failures = [];
for (const [index, { name, statements, expected }] of CASES.entries()) {
  await cluster.requireAdmin(node, "PUT", `/databases/db${index}`, {});
  const results = await createClient({ url: `${node.url}/db/db${index}/` }).batch(
    statements.map((item) => (Array.isArray(item) ? item[Number(IS_CONTROL)] : item)),
    "write",
  );
  const rows = results.at(-1).rows.map((row) => Array.from(row));
  if (rows.join(";") !== expected.join(";"))
    failures.push(`${name}: [${rows.join(";")}] instead of [${expected.join(";")}]`);
}
reportVerdict(failures.length > 0, failures.join(" | ") || "all results are correct");
