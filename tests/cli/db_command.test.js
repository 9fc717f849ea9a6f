import assert from "node:assert/strict";
import { once } from "node:events";
import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import http from "node:http";
import { join } from "node:path";
import { test } from "node:test";

import { createDatabase } from "../e2e/support/api.js";
import { waitUntil } from "../e2e/support/processes.js";
import { CommandLine } from "./command_line.js";

test("db commands manage a database from creation to deletion", async (context) => {
  const cli = await CommandLine.startWithCluster(context, "us,eu");
  assert.equal(cli.runJson("db create shop --max-size 1GiB").max_size_bytes, 2 ** 30);
  cli.runWakedb("db export shop empty.db");
  cli.runWakedb("db import empty empty.db");
  cli.expectFailure("db create shop", /ALREADY_EXISTS/);
  cli.expectFailure("db show shop/export", /name/);
  cli.runWakedb("shell shop", "CREATE TABLE t (x); INSERT INTO t VALUES (1)");
  const { token } = cli.runJson("db show shop");
  const timestamp = new Date().toISOString();
  cli.runWakedb("shell shop", "UPDATE t SET x = 2;");

  cli.runWakedb("db fork shop current");
  cli.runWakedb(`db fork shop at_token --token ${token}`);
  cli.runWakedb(`db fork shop at_time --timestamp ${timestamp}`);
  for (const [name, x] of Object.entries({ current: 2, at_token: 1, at_time: 1 })) {
    assert.deepEqual(cli.runJson(`shell ${name}`, "SELECT x FROM t"), [{ x }]);
  }
  assert.equal(cli.runJson("db move shop eu").primary_region, "eu");
  assert.equal(cli.runJson("db sleep shop").state, "sleeping");
  assert.match(cli.runWakedb("db list"), /^shop +sleeping +eu +- +8.0 KiB$/m);

  writeFileSync(join(cli.directory, "out.db"), "original");
  cli.expectFailure("db export shop out.db", /--force/);
  cli.runWakedb("db export shop out.db --force");
  assert.equal(cli.runProgram("sqlite3", ["out.db", "SELECT x FROM t"]), "2\n");
  writeFileSync(join(cli.directory, "out.db-wal"), "");
  cli.expectFailure("db export shop out.db --force", /out.db-wal exists/);

  const { token: lastToken } = cli.runJson("db show shop");
  cli.expectFailure("db restore shop", /either a token or a timestamp/);
  assert.match(
    cli.runWakedb(`db restore shop --timestamp=${new Date().toISOString()}`),
    new RegExp(`undo this: wakedb db restore shop --token ${lastToken}`),
  );

  cli.expectFailure("db delete shop", /--yes/);
  await cli.startOnTerminal("db delete shop").exchangeText("y\n", /was not deleted/);
  await cli.startOnTerminal("db delete shop").exchangeText("shop\n", /Deleted shop/);
  cli.expectFailure("db show shop", /NOT_FOUND/);

  const [{ id }] = cli.runJson("db list-deleted");
  assert.match(cli.runWakedb("db list-deleted shop"), new RegExp(`shop +${id}`));
  cli.expectFailure("db undelete shop --id=1", /32 lowercase hexadecimal digits/);
  assert.equal(cli.runJson(`db undelete shop --id=${id} --new-name=saved`).name, "saved");
  assert.equal(cli.runJson("db show saved").tokens_revoked_at, null);
  assert.match(cli.runWakedb("db revoke-tokens saved"), /tokens of saved issued before 2/);
  cli.expectFailure("db purge shop", /--yes/);
  assert.match(cli.runWakedb("db purge shop --yes"), new RegExp(`pending.*job show ${id}`));
  assert.equal(cli.runJson("db delete saved --purge --yes").jobs[0].state, "running");
  assert.match(cli.runWakedb("job list"), new RegExp(`${id} +purge +shop +grace_period`));
  assert.ok(cli.runJson(`job show ${id}`).storage_ids.includes(id));
  cli.expectFailure("job show 1", /32 lowercase hexadecimal digits/);
  cli.expectFailure(`job show ${"0".repeat(32)}`, /NOT_FOUND/);
  for (const name of ["shop", "saved"]) cli.expectFailure(`db undelete ${name}`, /NOT_FOUND/);
});

test("db list returns every page", async (context) => {
  const cli = await CommandLine.startWithCluster(context);
  const names = Array.from({ length: 1050 }, (_, index) => `db${1000 + index}`);
  for (let start = 0; start < names.length; start += 50) {
    const batch = names.slice(start, start + 50);
    await Promise.all(batch.map((name) => createDatabase(cli.cluster.nodes[0], name)));
  }
  assert.deepEqual(
    cli.runJson("db list").map(({ name }) => name),
    names,
  );
});

test("db verify finds damage in the store that the cache hides", async (context) => {
  const cli = await CommandLine.startWithCluster(context);
  cli.runWakedb("db import shop -", "CREATE TABLE t AS SELECT randomblob(300000) AS x;");
  const selectLength = () => cli.runJson("shell shop", "SELECT length(hex(x)) AS n FROM t")[0].n;
  assert.equal(selectLength(), 600000);
  assert.match(cli.runWakedb("db verify shop"), /Verified shop/);

  const { store } = JSON.parse(readFileSync(join(cli.cluster.directory, "cluster.json")));
  const listing = await (await fetch(`${store.url}/wakedb-us?list-type=2`)).text();
  const layerUrl = `${store.url}/wakedb-us/${listing.match(/<Key>([^<]*layer[^<]*)</)[1]}`;
  const layer = new Uint8Array(await (await fetch(layerUrl)).arrayBuffer());
  layer[layer.length >> 1] ^= 1;
  await fetch(layerUrl, { method: "PUT", body: layer });

  assert.equal(selectLength(), 600000);
  cli.expectFailure("db verify shop", /CORRUPT: layer/);
  cli.expectFailure("db export shop out.db", /CORRUPT: layer/);
  assert.deepEqual(readdirSync(cli.directory), []);
});

test("an interrupted export keeps the existing file and leaves no other", async (context) => {
  let exportResponse;
  const server = http.createServer((request, response) => {
    if (!request.url.endsWith("/export")) return response.end('{"size_bytes":8192}');
    response.writeHead(200, { "Content-Length": 8192 });
    response.write(Buffer.alloc(4096), () => (exportResponse = response));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close());
  const cli = new CommandLine(context, { WAKEDB_URL: `http://127.0.0.1:${server.address().port}` });
  writeFileSync(join(cli.directory, "out.db"), "original");
  for (const interruptExport of [() => exportResponse.destroy(), (child) => child.kill()]) {
    exportResponse = undefined;
    const { child, exited } = cli.startInteractive(
      cli.executable,
      ..."db export shop out.db --force".split(" "),
    );
    await waitUntil("the export starts", () => exportResponse);
    interruptExport(child);
    assert.notEqual((await exited)[0], 0);
    assert.deepEqual(readdirSync(cli.directory), ["out.db"]);
    assert.equal(readFileSync(join(cli.directory, "out.db"), "utf8"), "original");
  }
});
