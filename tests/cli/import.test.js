import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { readdirSync, readFileSync, rmSync, symlinkSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { CommandLine } from "./command_line.js";

const CREATE_ROWS = `CREATE TABLE t (x, padding);
  INSERT INTO t SELECT 1, zeroblob(1000) FROM generate_series(1, 500);`;
// The small cache makes SQLite write the uncommitted pages.
const START_UPDATE = "PRAGMA cache_size = 5; BEGIN; UPDATE t SET x = 2; SELECT 'ready';\n";

function checkFileImport(cli, name, file = "a ?b.db") {
  const readFiles = () =>
    readdirSync(cli.directory).map((entry) => [entry, readFileSync(join(cli.directory, entry))]);
  const expectedFiles = readFiles();
  cli.runProgram(cli.executable, ["db", "import", name, file]);
  assert.deepEqual(cli.runJson(`shell ${name}`, "SELECT sum(x) AS sum FROM t"), [{ sum: 500 }]);
  assert.deepEqual(readFiles(), expectedFiles);
}

async function killWriter({ child, exited }) {
  child.kill("SIGKILL");
  await exited;
}

test("import includes the commits of a -wal file and modifies no file", async (context) => {
  const cli = await CommandLine.startWithCluster(context);
  const writer = cli.startInteractive("sqlite3", "a ?b.db");
  await writer.exchangeText(`PRAGMA journal_mode = WAL; ${CREATE_ROWS} ${START_UPDATE}`, /ready/);
  checkFileImport(cli, "in_use");
  await killWriter(writer);
  checkFileImport(cli, "crashed");
  rmSync(join(cli.directory, "a ?b.db-shm"));
  symlinkSync("a ?b.db", join(cli.directory, "link.db"));
  checkFileImport(cli, "without_shm", "link.db");
  cli.runProgram("sqlite3", ["a ?b.db", "PRAGMA wal_checkpoint"]);
  checkFileImport(cli, "closed");
});

test("import refuses a locked file and rolls back a hot journal in a copy", async (context) => {
  const cli = await CommandLine.startWithCluster(context);
  const writer = cli.startInteractive("sqlite3", "source.db");
  await writer.exchangeText(`${CREATE_ROWS} ${START_UPDATE}`, /ready/);
  cli.expectFailure("db import locked source.db", /exclusive lock/);
  await killWriter(writer);
  checkFileImport(cli, "crashed", "source.db");
});

test("a dump with FTS5, triggers and multi-line strings survives a round trip", async (context) => {
  const cli = await CommandLine.startWithCluster(context);
  const dump = cli.runProgram(
    "sqlite3",
    [],
    `
    CREATE TABLE notes (id INTEGER PRIMARY KEY AUTOINCREMENT, body, data);
    CREATE VIRTUAL TABLE search USING fts5(body);
    CREATE TRIGGER index_note AFTER INSERT ON notes BEGIN INSERT INTO search VALUES (new.body); END;
    INSERT INTO notes VALUES (1, 'café;\n-- it''s text', x'00ff'), (2, 'second', 0.5);\n.dump`,
  );
  cli.runWakedb("db import notes -", dump);
  assert.deepEqual(cli.runJson("shell notes", "SELECT rowid FROM search('second')"), [
    { rowid: 2 },
  ]);
  cli.runWakedb("db export notes out.db");
  assert.equal(cli.runProgram("sqlite3", ["out.db", ".dump"]), dump);
});

test("an invalid dump creates nothing", async (context) => {
  const cli = await CommandLine.startWithCluster(context);
  const create = "CREATE TABLE t (x);\n";
  for (const [dump, expectedError] of [
    ["", /creates no table/],
    [`BEGIN;\n${create}ROLLBACK; -- due to errors`, /line 3: ROLLBACK/],
    [`${create}BEGIN;\nCREATE TABLE u (x);\nROLLBACK;`, /line 4: ROLLBACK/],
    [`${create}ATTACH '' AS other;`, /line 2: .* other files/],
    [`${create}-- rows\rINSERT INTO t VALUES (1);\r`, /line 2: .* line ends/],
    [`${create}-- rows\rINSERT INTO t VALUES (1);\n;`, /line 2: .* line ends/],
    [`\nBEGIN;\n${create}`, /line 2: the transaction has no COMMIT/],
    [`${create}DELETE FROM t`, /line 2: .* truncated/],
    [`${create}-- comment\nINSERT INTO absent VALUES (1);`, /line 3: no such table: absent/],
    [`${create}ATTACH 'other' || '.db' AS other;`, /line 2: .* other files/],
    [`${create}VACUUM INTO 'other.db';`, /line 2: .* other files/],
    [`${create}SELECT load_extension('./other');`, /line 2: .* other files/],
    [`${create}.output other.txt\nSELECT 1;`, /line 2: .* syntax error/],
    [Buffer.from(`${create}INSERT INTO t VALUES ('é');`, "latin1"), /line 2: .* not UTF-8/],
    [Buffer.from(create, "utf16le"), /UTF-16/],
  ]) {
    cli.expectFailure("db import invalid -", expectedError, dump);
  }
  assert.deepEqual(cli.runJson("db list"), []);
  assert.deepEqual(readdirSync(cli.directory), []);
});

test("a script with CRLF line ends loads the same values as in sqlite3", async (context) => {
  const cli = await CommandLine.startWithCluster(context);
  const script = "CREATE TABLE t AS SELECT 'a\r\nb' AS x;\r\nINSERT INTO t VALUES ('c\r\nd');\r\n";
  const query = "SELECT hex(x) AS x FROM t;";
  const expected = JSON.parse(cli.runProgram("sqlite3", ["-json"], script + query));
  cli.runWakedb("db import imported -", script);
  cli.runWakedb("db create piped");
  cli.runWakedb("shell piped", `.tables\r\n${script}`);
  for (const name of ["imported", "piped"])
    assert.deepEqual(cli.runJson(`shell ${name}`, query), expected);
});

test("a dump can set the file format, roll back to a savepoint, sort and vacuum", async (context) => {
  const cli = await CommandLine.startWithCluster(context);
  cli.runWakedb(
    "db import large -",
    `PRAGMA encoding = 'UTF-16le'; PRAGMA page_size = 1024; PRAGMA user_version = 7;
     CREATE TABLE t (x REFERENCES absent, padding, is_match);
     WITH RECURSIVE counter(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM counter LIMIT 30000)
     INSERT INTO t SELECT n, randomblob(700), x'6100' LIKE 'a' FROM counter;
     SAVEPOINT edit; UPDATE t SET x = 0; ROLLBACK TO edit; RELEASE edit;
     CREATE INDEX t_padding ON t (padding);
     PRAGMA page_size = 8192; VACUUM;`,
  );
  cli.runWakedb("db export large out.db");
  assert.equal(
    cli.runProgram("sqlite3", [
      "out.db",
      `PRAGMA integrity_check; PRAGMA encoding; PRAGMA page_size; PRAGMA user_version;
       SELECT sum(x), sum(is_match), count(DISTINCT padding) FROM t`,
    ]),
    "ok\nUTF-16le\n8192\n7\n450015000|30000|30000\n",
  );
});

test("a dump is refused only if it renumbers the rows of a full-text index", async (context) => {
  const cli = await CommandLine.startWithCluster(context);
  const makeDump = (key, definition, options = "") =>
    cli.runProgram("sqlite3", [
      ":memory:",
      `CREATE TABLE "My notes" (id ${key} PRIMARY KEY, body);
       CREATE VIEW numbered AS SELECT rowid AS number, body FROM "My notes";
       CREATE VIRTUAL TABLE search USING ${definition};
       INSERT INTO "My notes" VALUES (1, 'apple'), (2, 'banana'), (3, 'cherry');
       DELETE FROM "My notes" WHERE id = 1;
       INSERT INTO search (rowid, body) VALUES (2, 'banana');`,
      `.dump ${options}`,
    ]);
  let databaseCount = 0;
  const checkImport = (dump) => {
    const name = `notes${++databaseCount}`;
    cli.runWakedb(`db import ${name} -`, dump);
    assert.deepEqual(
      cli.runJson(`shell ${name}`, "SELECT body FROM search WHERE search MATCH 'banana'"),
      [{ body: "banana" }],
    );
  };
  for (const definition of [
    "fts5(body, content = 'My notes')",
    "fts5(body, content=numbered, content_rowid=number)",
    'FTS4(body, content="My notes")',
  ]) {
    const dump = makeDump("TEXT", definition);
    cli.expectFailure("db import refused -", /index "search" .* --preserve-rowids/, dump);
    checkImport(
      `${dump}PRAGMA writable_schema = RESET; INSERT INTO "search"("search") VALUES ('rebuild');`,
    );
    // These indexes deliberately lack a row.
    checkImport(makeDump("TEXT", definition, "--preserve-rowids"));
    checkImport(makeDump("INTEGER", definition));
    const withOidColumn = dump
      .replace("(id TEXT", "(oid TEXT")
      .replaceAll('"My notes" VALUES', '"My notes"(oid, body) VALUES');
    cli.expectFailure("db import refused -", /index "search" does not match/, withOidColumn);
  }
});

test("a dump is refused if its schema shows other copies of the rowids that it omits", async (context) => {
  const cli = await CommandLine.startWithCluster(context);
  const makeScript = (key, definition, firstId) => `
    CREATE TABLE "Shop's" (id ${key} PRIMARY KEY, name);
    CREATE TABLE settings (name TEXT PRIMARY KEY); INSERT INTO settings VALUES ('a');
    ${definition.before ?? ""}
    INSERT INTO "Shop's" (rowid, name) VALUES (${firstId}, 'first'), (${firstId + 1}, 'second');
    ${definition.after ?? ""}`;
  const makeDump = (script, options = "") =>
    cli.runProgram("sqlite3", [":memory:", script, `.dump ${options}`]);
  const makeIndex = (module, columns, values) => ({
    after: `CREATE VIRTUAL TABLE copies USING ${module};
      INSERT INTO copies (${columns}) SELECT rowid, ${values} FROM "Shop's";`,
    isComparable: true,
  });
  const makeTrigger = (table, body) => ({
    before: `${table}; CREATE TRIGGER copy AFTER INSERT ON "Shop's" BEGIN SELECT 1; ${body}; END;`,
    isComparable: table.includes("VIRTUAL"),
  });
  let databaseCount = 0;
  const importDump = (dump, flags = "") =>
    cli.runWakedb(`db import shop${++databaseCount} -${flags}`, dump);
  for (const definition of [
    makeIndex("fts5(name, content='')", "rowid, name", "name"),
    makeIndex("fts4(name, content='')", "docid, name", "name"),
    makeIndex("rtree(id, low, high)", "id, low, high", "0, 1"),
    makeTrigger("CREATE TABLE copies (shop)", "INSERT INTO copies VALUES (NEW._rowid_)"),
    makeTrigger(
      "CREATE VIRTUAL TABLE copies USING fts5(name)",
      "INSERT OR REPLACE INTO copies (rowid, name) VALUES (new.rowid, new.name)",
    ),
    {
      after: `CREATE TABLE copies AS SELECT rowid AS shop FROM "Shop's";
        CREATE VIEW joined AS SELECT name FROM copies JOIN "Shop's" s ON s.rowid = shop;`,
    },
  ]) {
    const script = makeScript("TEXT", definition, 5);
    cli.expectFailure("db import refused -", /"copies" .*--preserve-rowids/, makeDump(script));
    importDump(makeDump(script), " --accept-new-rowids");
    importDump(makeDump(script, "--preserve-rowids"));
    importDump(script);
    importDump(makeDump(makeScript("INTEGER", definition, 5)));
    if (definition.isComparable) importDump(makeDump(makeScript("TEXT", definition, 1)));
  }
  // These store no rowid.
  for (const definition of [
    makeTrigger(
      "CREATE TABLE log (name)",
      `UPDATE "Shop's" SET name = upper(name) WHERE rowid = new.rowid; INSERT INTO log VALUES (new.name)`,
    ),
    { after: `CREATE VIEW numbered AS SELECT rowid, name FROM "Shop's";` },
    { after: "CREATE VIRTUAL TABLE unused USING fts5(name, content='');" },
  ]) {
    importDump(makeDump(makeScript("TEXT", definition, 5)));
  }
});

test("import warns of a dump that ends with an INSERT outside a transaction", async (context) => {
  const cli = await CommandLine.startWithCluster(context);
  const importDump = (name, input) =>
    spawnSync(cli.executable, ["db", "import", name, "-"], { ...cli.options, input });
  const script = "CREATE TABLE t (x);\nINSERT INTO t VALUES (1);\n";
  assert.match(importDump("autocommit", script).stderr, /^Warning: .* line 2/);
  assert.equal(importDump("transaction", `BEGIN;\n${script}COMMIT;`).stderr, "");
});
