import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:http";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { waitUntil } from "../e2e/support/processes.js";
import { CommandLine } from "./command_line.js";

async function startWithTable(context, regions) {
  const cli = await CommandLine.startWithCluster(context, regions);
  cli.runWakedb("db create shop");
  cli.runProgram(cli.executable, ["shell", "shop", "CREATE TABLE t (x)"]);
  return cli;
}

test("shell prints every type as a table and as JSON", async (context) => {
  const cli = await startWithTable(context);
  const sql = "SELECT 9223372036854775807 a, -1e999 a, '日本' || char(27) b, x'ff' c, NULL d";
  assert.equal(
    cli.runWakedb("shell shop", sql),
    "a                    a       b         c      d\n" +
      "-                    -       -         -      -\n" +
      "9223372036854775807  -1e999  日本\\x1b  x'ff'  NULL\n",
  );
  assert.equal(
    cli.runWakedb("shell shop --json", sql),
    '[{"a":9223372036854775807,"a":-1e999,"b":"日本\\u001b","c":{"base64":"/w=="},"d":null}]\n',
  );
  assert.equal(
    cli.runWakedb("shell shop", ".tables\n.schema t\n.quit\ninvalid;"),
    "t\nCREATE TABLE t (x);\n",
  );
});

test("a script stops at its first error and rolls back", async (context) => {
  const cli = await startWithTable(context);
  cli.expectFailure(
    "shell shop",
    /line 4: .*no such table/,
    ".mode json\nBEGIN;\nINSERT INTO t VALUES (1);\nSELECT *\nFROM absent;\nCOMMIT;",
  );
  cli.expectFailure("shell shop", /without COMMIT/, "BEGIN; INSERT INTO t VALUES (2);");
  cli.expectFailure("shell shop", /unknown command/, ".tabels");
  cli.expectFailure("shell shop", /line 2: .*db import/, "BEGIN;\nPRAGMA writable_schema=ON;");
  cli.expectFailure("shell absent", /NOT_FOUND/, "SELECT 1");
  cli.runWakedb("shell shop", "BEGIN; INSERT INTO t\nVALUES (3); COMMIT");
  assert.deepEqual(cli.runJson("shell shop", "SELECT x FROM t"), [{ x: 3 }]);
});

test("the freshness options let a replica answer", async (context) => {
  const cli = await startWithTable(context, "us,eu");
  const readStatus = (flags) =>
    cli.runWakedb(
      `shell shop --url ${cli.cluster.nodes[1].url}${flags}`,
      "SELECT x FROM t;\n.status",
    );
  const { token } = cli.runJson("db show shop");
  for (const flags of [" --max-staleness-ms 60000", ` --min-token ${token}`]) {
    await waitUntil("a replica answers", () => readStatus(flags).includes("role=replica"));
  }
  assert.match(readStatus(""), /role=primary/);
});

test("the prompt edits lines, survives errors and keeps a transaction open", async (context) => {
  const cli = await startWithTable(context);
  const { exchangeText, exited } = cli.startOnTerminal("shell shop");
  await exchangeText("", /shop> $/);
  await exchangeText("BEGIN;\n", /shop\*> $/);
  await exchangeText("DELETE FROM t\n", /\.\.\.> $/);
  await exchangeText("\x03", /shop\*> $/); // Ctrl-C.
  await exchangeText("INSERT INTO t VALUES ('é');\n", /\nshop\*> $/);
  await exchangeText("\x1b[A\n", /\nshop\*> $/); // Up arrow.
  await exchangeText("SELECT absent;\n", /no such column[^]*shop\*> $/);
  await sleep(7000); // Longer than idle_transaction_timeout.
  await exchangeText("COMMIT;\n", /shop> $/);
  await exchangeText("\x04", /\n/); // Ctrl-D.
  assert.equal((await exited)[0], 0);
  assert.deepEqual(cli.runJson("shell shop", "SELECT x FROM t"), [{ x: "é" }, { x: "é" }]);
});

test("a script accepts CRLF, and refuses a CR that hides statements", async (context) => {
  const cli = await startWithTable(context);
  cli.runWakedb("shell shop", "-- rows\r\nINSERT INTO t VALUES ('--\ra'); -- end\r\n");
  cli.expectFailure("shell shop", /line ends/, "DELETE FROM t -- none\rWHERE 0;");
  cli.expectFailure("shell shop", /must end with LF/, ".schema t\rDELETE FROM t;");
  assert.deepEqual(cli.runJson("shell shop", "SELECT x FROM t"), [{ x: "--\ra" }]);
});

test("at the prompt, nothing commits after a BEGIN that failed or was skipped", async (context) => {
  const cli = await startWithTable(context);
  const { exchangeText } = cli.startOnTerminal("shell shop");
  await exchangeText("", /shop> $/);
  for (const begin of ["BEGIN IMEDIATE;", "SELECT absent; BEGIN;", "SELECT absent; BEGIN\n;"]) {
    await exchangeText(`${begin}\n`, /Error[^]*shop\*> $/);
    await exchangeText("INSERT INTO t VALUES (1);\n", /until ROLLBACK[^]*shop\*> $/);
    await exchangeText("COMMIT;\n", /nothing was committed[^]*shop> $/);
  }
  await exchangeText("INSERT INTO t VALUES (2);\n", /\nshop> $/);
  assert.deepEqual(cli.runJson("shell shop", "SELECT x FROM t"), [{ x: 2 }]);
});

test("a migration keeps child rows, and changes nothing if it fails", async (context) => {
  const cli = await startWithTable(context);
  cli.runWakedb(
    "shell shop",
    `CREATE TABLE shelf (id INTEGER PRIMARY KEY);
     CREATE TABLE book (id REFERENCES shelf ON DELETE CASCADE);
     INSERT INTO shelf VALUES (1); INSERT INTO book VALUES (1);`,
  );
  const rebuild = `CREATE TABLE new_shelf (id INTEGER PRIMARY KEY, label DEFAULT 'new');
    INSERT INTO new_shelf (id) SELECT id FROM shelf; DROP TABLE shelf;`;
  const rename = "ALTER TABLE new_shelf RENAME TO shelf;";
  const schema = cli.runWakedb("shell shop", ".schema");
  for (const [script, expectedError] of [
    [`${rebuild} SELECT absent;`, /line 2: .*no such column/],
    [`${rebuild} COMMIT TRANSACTION early;`, /one transaction/],
    [`${rebuild}\n.quit\n${rename}`, /rolled back/],
    [`${rebuild} ${rename} DELETE FROM shelf;`, /"book" references a missing row/],
  ]) {
    cli.expectFailure("shell shop --migration", expectedError, script);
    cli.expectFailure("shell shop", /wakedb: /, `-- RedefineTables\n${script}`);
    assert.equal(cli.runWakedb("shell shop", ".schema"), schema);
  }
  cli.runWakedb("shell shop --migration", rebuild + rename);
  assert.deepEqual(cli.runJson("shell shop", "SELECT * FROM book JOIN shelf USING (id)"), [
    { id: 1, label: "new" },
  ]);
});

test("a refused script exits with 75 only if it has committed nothing", async (context) => {
  const cli = await startWithTable(context);
  const proxy = createServer(async (request, response) => {
    const body = await text(request);
    if (body.includes("refused")) {
      response.writeHead(429).end('{"code":"OVERLOADED","message":"injected"}');
      return;
    }
    const reply = await fetch(cli.cluster.nodes[0].url + request.url, { method: "POST", body });
    response.writeHead(reply.status).end(await reply.text());
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  context.after(() => proxy.close());
  const url = `http://127.0.0.1:${proxy.address().port}`;
  // A statement with a hint is sent in its own request.
  const hint = "/*+ max_staleness_ms=0 */";
  for (const [flags, prefix, expectedExitCode, expectedRows] of [
    [["--migration"], hint, 75, []],
    [[], "", 75, []],
    [[], hint, 1, [{ x: 1 }]],
  ]) {
    const sql = `INSERT INTO t VALUES (1); ${prefix} SELECT 'refused'`;
    const shell = spawn(cli.executable, ["shell", "shop", sql, "--url", url, ...flags]);
    assert.equal((await once(shell, "exit"))[0], expectedExitCode);
    assert.deepEqual(cli.runJson("shell shop", "SELECT x FROM t"), expectedRows);
  }
});

test("the prompt keeps pasted tabs, and refuses input that is not UTF-8", async (context) => {
  const cli = await startWithTable(context);
  const { exchangeText } = cli.startOnTerminal("shell shop");
  await exchangeText("", /shop> $/);
  await exchangeText(
    Buffer.from("INSERT INTO t VALUES ('café');\n", "latin1"),
    /not UTF-8[^]*shop> $/,
  );
  await exchangeText("INSERT\tINTO t VALUES ('a\tb');\n", /\nshop> $/);
  assert.deepEqual(cli.runJson("shell shop", "SELECT x FROM t"), [{ x: "a\tb" }]);
});
