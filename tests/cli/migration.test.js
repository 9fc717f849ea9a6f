// Runs the same files through `wakedb shell --migration` and `wakedb job migrate`.
// SEED_COUNT and FIRST_SEED select the random files.
import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { isDeepStrictEqual } from "node:util";

import { createDatabase, openClient, sendAdminRequest } from "../e2e/support/api.js";
import { waitUntil } from "../e2e/support/processes.js";
import { CommandLine } from "./command_line.js";

const BOM = "\ufeff";
const SCHEMA = `
  CREATE TABLE plan (id INTEGER PRIMARY KEY, code, new_code, name);
  CREATE UNIQUE INDEX plan_code ON plan (code);
  CREATE TABLE member (id INTEGER PRIMARY KEY, plan REFERENCES plan ON DELETE CASCADE);
  CREATE TABLE invoice (code REFERENCES plan (code) ON UPDATE SET NULL);
  CREATE TABLE note (body);
  INSERT INTO plan VALUES (1, 'a', 'x', 'first\nline'), (2, 'b', 'y', 'second'), (3, 'c', 'z', '');
  INSERT INTO member VALUES (1, 1), (2, 2);
  INSERT INTO invoice VALUES ('a');`;

const makeRebuild = (copy, condition = "") => `CREATE TABLE ${copy} (
  id INTEGER PRIMARY KEY, code, new_code, name DEFAULT 'none');
INSERT INTO ${copy} SELECT * FROM plan ${condition};
DROP TABLE plan;
ALTER TABLE ${copy} RENAME TO plan;
CREATE UNIQUE INDEX plan_code ON plan (code);`;
const makePrismaRebuild = (condition) => `-- RedefineTables
PRAGMA defer_foreign_keys=ON;
PRAGMA foreign_keys=OFF;
${makeRebuild("new_plan", condition)}
PRAGMA foreign_keys=ON;
PRAGMA defer_foreign_keys=OFF;`;

// Each succeeds on SCHEMA, and keeps every row of `member`.
const VALID_SCRIPTS = [
  "PRAGMA foreign_keys = OFF;\nREPLACE INTO plan VALUES (1, 'a', 'x', '');\nPRAGMA foreign_keys = ON;",
  "PRAGMA foreign_keys = ON;\nDELETE FROM plan WHERE id = 2;\nINSERT INTO plan (id) VALUES (2);",
  makePrismaRebuild(),
  `PRAGMA foreign_keys=OFF;--> statement-breakpoint\n${makeRebuild("__new_plan")}`,
  "UPDATE plan SET name = 'two\nlines' WHERE name = 'first\nline';",
  "DELETE FROM plan\nWHERE id = 3;",
  "INSERT INTO note SELECT last_insert_rowid() || changes() || total_changes();",
  "INSERT INTO note SELECT count(*) FROM sqlite_schema;",
  `${BOM}CREATE TRIGGER IF NOT EXISTS log AFTER UPDATE ON plan BEGIN\n  INSERT INTO note VALUES (';');\nEND;`,
  "SAVEPOINT a;\nDELETE FROM plan;\nROLLBACK TO a;\nRELEASE a;",
  `${BOM}.mode json\nSELECT * FROM plan;\n.tables`,
  "/* é;\n*/ EXPLAIN SELECT :unbound;",
  "CREATE TEMP TABLE IF NOT EXISTS ids AS SELECT 7;\nINSERT INTO note SELECT * FROM ids;",
];
const INVALID_SCRIPTS = [
  [makePrismaRebuild("WHERE id > 1"), /references a missing row of table "plan"/],
  [makePrismaRebuild().split("ALTER")[0], /RedefineTables: the migration may be truncated/],
  ["DELETE FROM plan WHERE id = 2;", /"member" references a missing row/],
  ["UPDATE plan SET code = upper(code);", /"invoice" references a missing row/],
  [
    `DROP INDEX plan_code;\nALTER TABLE plan DROP COLUMN code;
     ALTER TABLE plan RENAME new_code TO code;\nCREATE UNIQUE INDEX plan_code ON plan (code);`,
    /"invoice" references a missing row/,
  ],
  ["ALTER TABLE note ADD owner REFERENCES plan (name);", /foreign key mismatch/],
  ["SELECT 1;\nUPDATE plan SET name = $NAME;", /line 2: ARGS_INVALID/],
  ["DELETE FROM member;\nINSERT OR ROLLBACK INTO plan (id) VALUES (1);", /line 2: .*UNIQUE/],
  ["DELETE FROM member;\nCOMMIT;", /line 2: .* one transaction/],
  ["DELETE FROM member;\nEXPLAIN SELECT $a(');COMMIT;SELECT $a(');", /SQL_MANY_STATEMENTS/],
  ["VACUUM;", /within a transaction/],
  ["DELETE FROM member;\n.quit", /line 2: .* rolled back/],
  ["DELETE FROM member;\n.read other.sql", /line 2: unknown command/],
  ["DELETE FROM member; -- a\rDELETE FROM note;", /CR without LF/],
  ["/*+ max_staleness_ms=x */ DELETE FROM member;", /max_staleness_ms/],
  ["SELECT 1;\nDELETE FROM member\n", /line 2: the statement has no closing semicolon/],
  ["DELETE FROM member;\n/* The rest", /line 2: the comment has no closing/],
  [`${BOM}-- Nothing`, /has no statement/],
];

function generateFile(seed) {
  let state = Math.imul(seed, 0x9e3779b1);
  const drawIndex = (count) => {
    state = Math.imul(state, 1664525) + 1013904223;
    return (state >>> 12) % count;
  };
  const drawElement = (elements) => elements[drawIndex(elements.length)];
  const parts = Array.from({ length: 1 + drawIndex(5) }, () =>
    drawIndex(8) === 0 ? drawElement(INVALID_SCRIPTS)[0] : drawElement(VALID_SCRIPTS),
  );
  const text = drawElement(["", BOM]) + parts.join("\n") + drawElement(["", "\n"]);
  const bytes = Buffer.from(text.replaceAll("\n", drawElement(["\n", "\r\n"])));
  return drawIndex(6) === 0 ? bytes.subarray(0, drawIndex(bytes.length)) : bytes;
}

test("the shell and a job give a migration the same result", async (context) => {
  const cli = await CommandLine.startWithCluster(context);
  const [node] = cli.cluster.nodes;
  await createDatabase(node, "source");
  await openClient(context, node, "source").executeMultiple(SCHEMA);

  const readState = async (name) => {
    const [schema, violations, ...tables] = await openClient(context, node, name).batch([
      "SELECT sql FROM sqlite_schema WHERE name NOT LIKE '%wakedb_migrations' ORDER BY name",
      "PRAGMA foreign_key_check",
      ...["member", "plan", "invoice", "note"].map((table) => `SELECT * FROM ${table}`),
    ]);
    assert.deepEqual(violations.rows, []);
    return [schema, ...tables].map(({ rows }) => rows.map((row) => Array.from(row)));
  };
  const initialState = await readState("source");
  const runCommand = (args, input) => spawnSync(cli.executable, args, { ...cli.options, input });

  async function runJob(name, bytes) {
    writeFileSync(join(cli.directory, "migration.sql"), bytes);
    const command = `job migrate m migration.sql --detach --json --prefix ${name}`;
    const { status, stdout, stderr } = runCommand(command.split(" "));
    if (status !== 0) return stderr;
    let job;
    await waitUntil("the job has ended", async () => {
      job = await sendAdminRequest(node, "GET", `jobs/${JSON.parse(stdout).id}`);
      return job.state !== "running";
    });
    assert.equal(job.total_count, 1);
    return job.failures[0]?.error ?? "";
  }

  let fileCount = 0;
  async function compareResults(bytes) {
    const names = ["shell", "job"].map((prefix) => `${prefix}-${++fileCount}-copy`);
    for (const name of names)
      await createDatabase(node, name, { fork_from: { database: "source" } });
    const shell = runCommand(["shell", names[0], "--migration"], bytes);
    const errors = [shell.stderr, await runJob(names[1], bytes)];
    const [state, jobState] = await Promise.all(names.map(readState));
    const description = JSON.stringify({ file: bytes.toString(), errors });
    assert.deepEqual(jobState, state, description);
    for (const error of errors) assert.equal(error === "", shell.status === 0, description);
    if (shell.status !== 0) assert.deepEqual(state, initialState, description);
    return { state, errors };
  }

  await context.test("valid scripts, with either line end", async () => {
    for (const script of VALID_SCRIPTS) {
      const { state, errors } = await compareResults(script);
      assert.deepEqual([errors, state[1]], [["", ""], initialState[1]], script);
      const converted = await compareResults(`\n${script}`.replaceAll("\n", "\r\n"));
      assert.deepEqual(converted.state, state, script);
    }
  });

  await context.test("a script's PRAGMA applies only to its own statements", async () => {
    for (const pragma of ["query_only = ON", "max_page_count = 1"]) {
      const { errors } = await compareResults(
        `INSERT INTO member VALUES (3, 3); PRAGMA ${pragma};`,
      );
      assert.deepEqual(errors, ["", ""], pragma);
    }
  });

  await context.test("invalid scripts", async () => {
    const latin1 = Buffer.from("SELECT 1;\nINSERT INTO note VALUES ('é');", "latin1");
    for (const [script, expectedError] of [...INVALID_SCRIPTS, [latin1, /line 2: .* not UTF-8/]]) {
      for (const error of (await compareResults(script)).errors) assert.match(error, expectedError);
    }
  });

  await context.test("random files", async () => {
    const firstSeed = Number(process.env.FIRST_SEED ?? 1);
    const seedCount = Number(process.env.SEED_COUNT ?? 60);
    let changeCount = 0;
    for (let seed = firstSeed; seed < firstSeed + seedCount; ++seed) {
      const { state } = await compareResults(generateFile(seed));
      if (!isDeepStrictEqual(state, initialState)) ++changeCount;
    }
    assert.ok(changeCount >= seedCount / 4, `only ${changeCount} files changed their database`);
  });
});

test("a piped script needs its last semicolon only to overwrite or delete rows", async (context) => {
  const cli = await CommandLine.startWithCluster(context);
  cli.runWakedb("db create shop");
  cli.runWakedb("shell shop", "CREATE TABLE t (x UNIQUE); INSERT INTO t SELECT replace(1, 2, 3)");
  for (const script of [
    "DELETE FROM t\n",
    "WITH n AS (SELECT 1) UPDATE t SET x = 2",
    "INSERT INTO t VALUES (1) ON CONFLICT DO UPDATE SET x = 2",
    "REPLACE INTO t SELECT 2",
    "SELECT 1; /* The rest",
  ]) {
    cli.expectFailure("shell shop", /line 1: .* may be truncated/, script);
  }
  cli.runProgram(cli.executable, ["shell", "shop", "UPDATE t SET x = x + 2"]);
  assert.deepEqual(cli.runJson("shell shop", "SELECT x FROM t"), [{ x: 3 }]);
});
