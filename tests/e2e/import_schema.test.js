import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { createClient } from "@libsql/client";

import {
  importDatabase,
  inspectDatabase,
  openClient,
  selectValue,
  sendAdminRequest,
} from "./support/api.js";
import { startCluster } from "./support/cluster.js";
import { WAKEDB_PATH } from "./support/processes.js";

const HASH_SCHEMA = `CREATE TABLE movies (title);
  CREATE INDEX similar ON movies (sha3(title));
  INSERT INTO movies VALUES ('a'), ('b');`;

async function executeOnFile(path, script) {
  const client = createClient({ url: `file:${path}` });
  await client.executeMultiple(script);
  client.close();
}

test("import refuses libSQL's extensions and names the object", async (context) => {
  const { nodes, directory } = await startCluster(context, "--regions=us");
  const importWithCli = (path) =>
    spawnSync(WAKEDB_PATH, ["db", "import", "app", path, "--url", nodes[0].url], {
      encoding: "utf8",
    }).stderr;
  const cases = [
    [HASH_SCHEMA, /index "similar".*sha3/],
    ["CREATE TABLE items (a) RANDOM ROWID", /\(items\)/],
    ["CREATE TABLE items (a, b DEFAULT (sha3('a')))", /table "items".*sha3/],
    ["CREATE VIEW origin AS SELECT sha3('a')", /view "origin".*sha3/],
  ];
  for (const [index, [script, message]] of cases.entries()) {
    const path = join(directory, `${index}.db`);
    await executeOnFile(path, script);
    await assert.rejects(importDatabase(nodes[0], "app", path), { status: 400, message });
    assert.match(importWithCli(path), message);
    await assert.rejects(inspectDatabase(nodes[0], "app"), { status: 404 });
  }

  writeFileSync(join(directory, "dump.sql"), HASH_SCHEMA);
  assert.match(importWithCli(join(directory, "dump.sql")), /sha3.*"similar"/);

  const path = join(directory, "0.db");
  await executeOnFile(path, "DROP INDEX similar");
  await importDatabase(nodes[0], "app", path);
  await sendAdminRequest(nodes[0], "POST", "databases/app/verify");
  const client = openClient(context, nodes[0], "app");
  assert.equal(await selectValue(client, "SELECT count(*) FROM movies"), 2);
});
