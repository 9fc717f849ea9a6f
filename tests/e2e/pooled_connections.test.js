// Streams share SQLite connections, and no result may depend on which one a statement gets.

import assert from "node:assert/strict";
import { test } from "node:test";

import { createDatabase, openClient, selectValue, sendAdminRequest } from "./support/api.js";
import { startCluster } from "./support/cluster.js";

async function openDatabase(context) {
  const [node] = (await startCluster(context, "--regions=us")).nodes;
  await createDatabase(node, "shop");
  const client = openClient(context, node, "shop");
  await client.execute("CREATE TABLE items(name)");
  return { node, client };
}

test("data_version changes with each commit and with nothing else", async (context) => {
  const { node, client } = await openDatabase(context);
  const observer = openClient(context, node, "shop");
  await client.execute("CREATE VIRTUAL TABLE notes USING fts5(body)");
  const versions = new Set();
  for (let rowCount = 1; rowCount <= 3; rowCount++) {
    await client.execute("INSERT INTO notes VALUES ('word')");
    assert.equal(await selectValue(observer, "SELECT count(*) FROM notes('word')"), rowCount);
    const version = await selectValue(observer, "PRAGMA data_version");
    await sendAdminRequest(node, "POST", "databases/shop/sleep", {});
    assert.equal(await selectValue(observer, "PRAGMA main.data_version"), version);
    assert.equal(versions.add(version).size, rowCount);
  }
});

test("the table function of an emulated PRAGMA is refused", async (context) => {
  const { client } = await openDatabase(context);
  for (const name of ["data_version", "journal_mode", "synchronous", "busy_timeout"]) {
    await assert.rejects(client.execute(`SELECT * FROM pragma_${name}`), {
      code: "SQLITE_AUTH",
      message: new RegExp(`PRAGMA ${name}`),
    });
    assert.equal((await client.execute(`PRAGMA ${name}`)).rows.length, 1);
  }
  assert.equal(await selectValue(client, "PRAGMA journal_mode = WAL"), "wal");
});

test("case_sensitive_like of one stream has no effect on later ones", async (context) => {
  const { client } = await openDatabase(context);
  await client.executeMultiple("PRAGMA case_sensitive_like = 1; INSERT INTO items VALUES ('A')");
  await client.execute("CREATE INDEX a_items ON items(name) WHERE name LIKE 'a%'");
  assert.equal(await selectValue(client, "SELECT count(*) FROM items WHERE name LIKE 'a%'"), 1);
});
