import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { createClient } from "@libsql/client";

import {
  exportAndCheckDatabase,
  importDatabase,
  inspectDatabase,
  openClient,
  selectColumn,
  selectColumnFromFile,
  sendAdminRequest,
} from "./support/api.js";
import { startCluster } from "./support/cluster.js";

const FILE_SETTINGS = [
  ...[512, 1024, 2048, 4096, 8192, 16384, 32768, 65536].map((size) => `page_size = ${size}`),
  "encoding = 'UTF-16le'",
  "encoding = 'UTF-16be'",
  "auto_vacuum = FULL",
  "auto_vacuum = INCREMENTAL",
  "journal_mode = WAL",
];
const SELECT_NOTES = "SELECT id || ':' || body FROM notes ORDER BY id";
const MODIFY_NOTES = `
  INSERT INTO notes (body) SELECT body || hex(zeroblob(40000)) FROM notes WHERE id < 4;
  DELETE FROM notes WHERE id BETWEEN 50 AND 450;
  UPDATE notes SET body = body || 'ß' WHERE id % 3 = 0;
  PRAGMA incremental_vacuum`;

async function executeOnFile(path, script) {
  const client = createClient({ url: `file:${path}` });
  await client.executeMultiple(`${script}; PRAGMA wal_checkpoint(TRUNCATE)`);
  client.close();
}

function createSourceFile(path, setting) {
  return executeOnFile(
    path,
    `PRAGMA ${setting};
    CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT UNIQUE);
    WITH RECURSIVE ids (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < 500)
    INSERT INTO notes SELECT id, 'é 🌍 ' || hex(zeroblob(id)) FROM ids`,
  );
}

test("an imported file accepts writes and exports with its settings", async (context) => {
  const { nodes, directory } = await startCluster(context, "--regions=us,eu");
  for (const [index, setting] of FILE_SETTINGS.entries()) {
    await context.test(setting, async (context) => {
      const name = `file-${index}`;
      const sourcePath = join(directory, `${name}.db`);
      await createSourceFile(sourcePath, setting);
      await importDatabase(nodes[0], name, sourcePath);
      const client = openClient(context, nodes[1], name);

      for (const [scriptIndex, script] of [MODIFY_NOTES, "VACUUM"].entries()) {
        assert.deepEqual(
          await selectColumn(client, SELECT_NOTES),
          await selectColumnFromFile(sourcePath, SELECT_NOTES),
        );
        await client.executeMultiple(script);
        await executeOnFile(sourcePath, script);
        const exportPath = `${sourcePath}.export-${scriptIndex}`;
        await exportAndCheckDatabase(nodes[1], name, exportPath);
        for (const sql of [
          SELECT_NOTES,
          "PRAGMA page_size",
          "PRAGMA encoding",
          "PRAGMA auto_vacuum",
        ]) {
          assert.deepEqual(
            await selectColumnFromFile(exportPath, sql),
            await selectColumnFromFile(sourcePath, sql),
          );
        }
        await sendAdminRequest(nodes[0], "POST", `databases/${name}/sleep`, { drop_cache: true });
      }
    });
  }
});

test("an invalid upload gets a 400 and creates nothing", async (context) => {
  const { nodes, directory } = await startCluster(context, "--regions=us");
  const sourcePath = join(directory, "source.db");
  const uploadPath = join(directory, "upload.db");
  await createSourceFile(sourcePath, "page_size = 4096");
  const source = readFileSync(sourcePath);
  for (const [bytes, message] of [
    ["", /SQLite/],
    ["id,name\n".repeat(1000), /SQLite/],
    [source.subarray(0, 50), /SQLite|truncated/],
    [source.subarray(0, -1), /truncated/],
    [source.subarray(0, -4096), /truncated/],
  ]) {
    writeFileSync(uploadPath, bytes);
    await assert.rejects(importDatabase(nodes[0], "app", uploadPath), { status: 400, message });
    await assert.rejects(inspectDatabase(nodes[0], "app"), { status: 404 });
  }
  assert.deepEqual((await sendAdminRequest(nodes[0], "GET", "databases")).databases, []);
  assert.equal((await importDatabase(nodes[0], "app", sourcePath)).size_bytes, source.length);
});
