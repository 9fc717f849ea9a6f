// An index whose entries came from a redefined lower() must be refused, rebuilt, or reported by verify.
// The file equals one written with a Unicode-aware lower(): the index is built with another expression, and then relabelled.
// CONTROL=1 builds the index with the built-in lower().
// Bug id: known-08.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sendAdmin,
  startCluster,
} from "../support/harness.js";
import "../support/known_support.js";

const {
  nodes: [node],
  directory,
} = await startCluster();
const filePath = path.join(directory, "people.db");
execFileSync("sqlite3", [filePath], {
  input: `.dbconfig defensive off
CREATE TABLE person (name TEXT);
INSERT INTO person VALUES ('Émile'), ('Anna');
CREATE UNIQUE INDEX person_name ON person (${IS_CONTROL ? "lower(name)" : "replace(lower(name), 'É', 'é')"});
PRAGMA writable_schema = ON;
UPDATE sqlite_schema SET sql = 'CREATE UNIQUE INDEX person_name ON person (lower(name))' WHERE name = 'person_name';`,
});

const imported = await sendAdmin(
  node,
  "POST",
  "/databases/people/import",
  fs.readFileSync(filePath),
);
if (imported.status === 400) reportVerdict(false, `the import was refused: ${imported.text}`);
if (imported.status !== 201) throw new Error(`import: ${imported.status} ${imported.text}`);
const verification = await sendAdmin(node, "POST", "/databases/people/verify", {});
const { rows, errors } = await runPipeline(node, "people", [
  ...["", "NOT INDEXED"].map(
    (clause) => `SELECT name FROM person ${clause} WHERE lower(name) = lower('Émile')`,
  ),
  "INSERT INTO person VALUES ('Émile')",
  "REINDEX",
]);
reportVerdict(
  rows[0].length !== rows[1].length,
  `import 201, verify ${verification.status}; rows by index=${rows[0].length}, by scan=${rows[1].length}; duplicate INSERT: ${errors[2]?.code ?? "ok"}; REINDEX: ${errors[3]?.code ?? "ok"}`,
);
