// Imports files that work in the sqlite3 shell, but need one of its extensions. Each must be refused,
// or else work. CONTROL=1 uses the extensions in positions that the check compiles.
// Bug id: backup-08.
import { execFileSync } from "node:child_process";
import path from "node:path";
import {
  IS_CONTROL,
  createTemporaryDirectory,
  reportVerdict,
  runPipeline,
  startCluster,
} from "../support/harness.js";
import { runDbCommand } from "../support/backup_store.js";

const INSERT = "INSERT INTO items VALUES (3)";
const SELECT = "SELECT * FROM report";
const cases = IS_CONTROL
  ? [
      [
        "function",
        "CREATE TRIGGER expand AFTER INSERT ON items BEGIN SELECT sha3(new.value); END",
        INSERT,
      ],
      [
        "collation",
        "CREATE VIEW report AS SELECT value FROM items WHERE value COLLATE uint > 'a1'",
        SELECT,
      ],
    ]
  : [
      [
        "module-in-trigger",
        "CREATE TABLE slots (number); CREATE TRIGGER expand AFTER INSERT ON items BEGIN INSERT INTO slots SELECT candidate FROM completion(new.value); END",
        INSERT,
      ],
      ["module-in-view", "CREATE VIEW report AS SELECT candidate FROM completion('SEL')", SELECT],
      [
        "collation-in-order-by",
        "CREATE VIEW report AS SELECT value FROM items ORDER BY value COLLATE uint",
        SELECT,
      ],
      [
        "fts4-compression",
        "CREATE VIRTUAL TABLE report USING fts4(body, compress=decimal, uncompress=decimal); INSERT INTO report VALUES ('12')",
        SELECT,
      ],
    ];
const [node] = (await startCluster()).nodes;
const directory = createTemporaryDirectory();
let brokenCount = 0;
for (const [name, schema, statement] of cases) {
  const file = path.join(directory, `${name}.db`);
  execFileSync("sqlite3", ["-bail", file, `CREATE TABLE items (value); ${schema}; ${statement}`]);
  const result = runDbCommand(node, ["import", name, file]);
  const error =
    result.status === 0 ? (await runPipeline(node, name, statement)).errors[0] : undefined;
  console.log(
    `${name}: ${(result.stdout + result.stderr).trim()}${error ? `; ${statement}: ${error.message}` : ""}`,
  );
  if (error) ++brokenCount;
}
reportVerdict(
  brokenCount > 0,
  `${brokenCount} of ${cases.length} files were imported and then failed`,
);
