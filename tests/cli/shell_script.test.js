import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { closeSync, openSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { startCluster } from "../e2e/support/cluster.js";
import { CommandLine } from "./command_line.js";

const buildInserts = (count, firstId = 1) =>
  Array.from({ length: count }, (_, index) => `INSERT INTO t VALUES (${firstId + index});`);

async function startShell(context, ...nodeFlags) {
  const cluster = await startCluster(context, "--regions=us", "--", ...nodeFlags);
  const cli = new CommandLine(context, { WAKEDB_URL: cluster.nodes[0].url });
  cli.runWakedb("db create shop");
  // A file never makes the shell wait for input, so its batches are deterministic.
  const runScript = (lines, flags = [], stdout = "pipe") => {
    const path = join(cli.directory, "script.sql");
    writeFileSync(path, lines.join("\n"));
    const descriptor = openSync(path);
    const options = { ...cli.options, stdio: [descriptor, stdout, "pipe"] };
    const result = spawnSync(cli.executable, ["shell", "shop", "--json", ...flags], options);
    closeSync(descriptor);
    return result;
  };
  const selectValue = (sql) => Object.values(cli.runJson("shell shop", sql)[0])[0];
  return { cli, runScript, selectValue };
}

test("a script runs in batches, and stops where single statements would", async (context) => {
  const { cli, runScript, selectValue } = await startShell(context, "--max-result-bytes=1MiB");
  const resetTable = () =>
    cli.runWakedb("shell shop", "DROP TABLE IF EXISTS t; CREATE TABLE t (id UNIQUE)");
  const countRows = () => selectValue("SELECT count(*) FROM t");

  await context.test("it takes few requests", () => {
    resetTable();
    const countRequests = () => cli.runJson("db show shop").usage.requests;
    const initialCount = countRequests();
    const { stdout } = runScript([
      "BEGIN;",
      ...buildInserts(12000),
      "COMMIT;",
      "SELECT count(*) AS n FROM t;",
      "SELECT 2 AS n",
    ]);
    assert.equal(stdout, '[{"n":12000}]\n[{"n":2}]\n');
    assert.equal(countRequests() - initialCount, 3);
  });

  for (const [failingLine, expectedError] of [
    ["INSERT INTO t VALUES (1);", /UNIQUE/],
    ["SELECT missing;", /no such column/],
    ["/*+ max_staleness_ms=x */ SELECT 1;", /max_staleness_ms/],
    ["SELECT '\0';", /not UTF-8/],
    ["SELECT zeroblob(2000000);", /RESPONSE_TOO_LARGE/],
    ["COMMIT;", /no transaction/],
    [".unknown", /unknown command/],
    ["-- a\rb\nSELECT 1;", /CR/],
  ]) {
    await context.test(`it stops at ${JSON.stringify(failingLine)}`, () => {
      resetTable();
      const { status, stderr } = runScript([
        ...buildInserts(3),
        failingLine,
        ...buildInserts(3, 4),
      ]);
      assert.equal(status, 1);
      assert.match(stderr, /line 4: /);
      assert.match(stderr, expectedError);
      assert.equal(countRows(), 3);
    });
  }

  await context.test("an earlier error precedes one that the shell finds", () => {
    resetTable();
    assert.match(
      runScript(["SELECT 1;", "SELECT missing;", "COMMIT;"], ["--migration"]).stderr,
      /line 2: /,
    );
  });

  await context.test("an error rolls back only its own transaction", () => {
    resetTable();
    const lines = ["BEGIN;", ...buildInserts(2), "COMMIT;", "BEGIN;", ...buildInserts(2, 3)];
    const { stderr } = runScript([...lines, "INSERT OR ROLLBACK INTO t VALUES (1);", "COMMIT;"]);
    assert.match(stderr, /line 8: SQLITE_CONSTRAINT/);
    assert.equal(countRows(), 2);
  });

  await context.test("each result has the whole size limit", () => {
    const { status, stdout } = runScript(
      Array(2).fill("SELECT printf('%600000s', '') AS n;").concat("SELECT 3;"),
      [],
      "ignore",
    );
    assert.deepEqual([status, stdout], [0, null]);
  });

  await context.test("no write follows a result that cannot be printed", () => {
    resetTable();
    const descriptor = openSync("/dev/full", "w");
    context.after(() => closeSync(descriptor));
    const { stderr } = runScript(
      [...buildInserts(1), "SELECT 1;", ...buildInserts(1, 2)],
      [],
      descriptor,
    );
    assert.match(stderr, /line 2: /);
    assert.equal(countRows(), 1);
  });

  await context.test("a statement runs before the shell waits for input", async () => {
    const { exchangeText } = cli.startInteractive(cli.executable, "shell", "shop");
    await exchangeText("SELECT 6 * 7;\nSELECT", /42/);
    await exchangeText(" 6 * 8;\n", /48/);
  });
});

test("a migration checks only the foreign keys that it can affect", async (context) => {
  const { cli, runScript, selectValue } = await startShell(context);
  // Each check of `events` fails, and reads over 1,000 pages.
  cli.runWakedb(
    "shell shop",
    `PRAGMA foreign_keys = OFF;
    CREATE TABLE users (id INTEGER PRIMARY KEY, name);
    CREATE TABLE "user's posts" (author REFERENCES users);
    CREATE TABLE events (user REFERENCES users, body);
    CREATE TABLE inbox (id);
    CREATE TRIGGER post AFTER INSERT ON inbox BEGIN INSERT INTO "user's posts" VALUES (new.id); END;
    WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 2000)
      INSERT INTO events SELECT iif(i < 2000, NULL, -1), zeroblob(3000) FROM n;`,
  );
  const migrate = (sql) => runScript([`${sql};`], ["--migration"]).stderr;
  const countPages = () => cli.runJson("db show shop").usage.pages_read;
  const initialCount = countPages();
  for (const sql of [
    "CREATE TABLE tags (id)",
    "INSERT INTO tags VALUES (1)",
    "INSERT INTO users VALUES (1, 'a'); UPDATE users SET name = 'b'; INSERT INTO inbox VALUES (1)",
  ]) {
    assert.equal(migrate(sql), "");
  }
  assert.ok(countPages() - initialCount < 500);
  assert.match(
    migrate("INSERT INTO inbox VALUES (2); DROP TRIGGER post"),
    /"user's posts" references/,
  );
  assert.match(migrate("UPDATE users SET id = id"), /"events" references a missing row/);
  assert.equal(selectValue(`SELECT count(*) FROM "user's posts"`), 1);
});
