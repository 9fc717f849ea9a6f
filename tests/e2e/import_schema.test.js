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

const VECTOR_SCHEMA = `CREATE TABLE movies (embedding F32_BLOB(2));
  CREATE INDEX similar ON movies (libsql_vector_idx(embedding));
  INSERT INTO movies VALUES (vector('[1, 2]')), (vector('[3, 4]'));`;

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
    [VECTOR_SCHEMA, /index "similar".*libsql_vector_idx/],
    ["CREATE TABLE items (a) RANDOM ROWID", /\(items\)/],
    ["CREATE TABLE items (a, b DEFAULT (vector('[0]')))", /table "items".*vector/],
    ["CREATE VIEW origin AS SELECT vector('[0]')", /view "origin".*vector/],
  ];
  for (const [index, [script, message]] of cases.entries()) {
    const path = join(directory, `${index}.db`);
    await executeOnFile(path, script);
    await assert.rejects(importDatabase(nodes[0], "app", path), { status: 400, message });
    assert.match(importWithCli(path), message);
    await assert.rejects(inspectDatabase(nodes[0], "app"), { status: 404 });
  }

  writeFileSync(join(directory, "dump.sql"), VECTOR_SCHEMA);
  assert.match(importWithCli(join(directory, "dump.sql")), /libsql_vector_idx.*"similar"/);

  const path = join(directory, "0.db");
  await executeOnFile(path, "DROP INDEX similar");
  await importDatabase(nodes[0], "app", path);
  await sendAdminRequest(nodes[0], "POST", "databases/app/verify");
  const client = openClient(context, nodes[0], "app");
  assert.equal(await selectValue(client, "SELECT count(*) FROM movies"), 2);
});
