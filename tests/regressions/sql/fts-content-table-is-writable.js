// Imports a file in which the FTS5 index "page" has the ordinary table "page_content" as its external content, and writes to that table.
// CONTROL=1 names the table "page_source".
// Bug id: user-06.
import fs from "node:fs";
import path from "node:path";
import {
  createTemporaryDirectory,
  IS_CONTROL,
  reportVerdict,
  requirePackage,
  runPipeline,
  sendAdmin,
  startCluster,
} from "../support/harness.js";

const tableName = IS_CONTROL ? "page_source" : "page_content";
const filePath = path.join(createTemporaryDirectory(), "wiki.db");
const localClient = requirePackage("@libsql/client").createClient({ url: `file:${filePath}` });
await localClient.executeMultiple(`
  CREATE TABLE ${tableName} (id INTEGER PRIMARY KEY, body TEXT);
  CREATE VIRTUAL TABLE page USING fts5(body, content = '${tableName}', content_rowid = 'id');
  INSERT INTO ${tableName} (body) VALUES ('first');
  INSERT INTO page (page) VALUES ('rebuild')`);
localClient.close();

const [node] = (await startCluster()).nodes;
const imported = await sendAdmin(node, "POST", "/databases/wiki/import", fs.readFileSync(filePath));
if (!IS_CONTROL && imported.status === 400 && imported.text.includes("page"))
  reportVerdict(false, `the import was refused: ${imported.text}`);
if (imported.status !== 201)
  throw new Error(`import got status ${imported.status}: ${imported.text}`);

const response = await runPipeline(
  node,
  "wiki",
  `INSERT INTO ${tableName} (body) VALUES ('second')`,
);
if (response.status !== 200)
  throw new Error(`INSERT got status ${response.status}: ${response.text}`);
reportVerdict(
  Boolean(response.errors[0]),
  `the import succeeded; INSERT: ${response.errors[0]?.message ?? "succeeded"}`,
);
