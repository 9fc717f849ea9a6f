// SQLite creates a default or a view that calls a missing function. The export must be restorable.
// Bug id: migrate-01.
import fs from "node:fs";
import path from "node:path";

import { requireAdmin, requireSql, runDbCommand } from "../support/backup_store.js";
import { createTemporaryDirectory, reportVerdict, startCluster } from "../support/harness.js";

const [node] = (await startCluster()).nodes;
const directory = createTemporaryDirectory();
function exportDatabase(name) {
  const filePath = path.join(directory, name);
  const result = runDbCommand(node, ["export", name, filePath]);
  if (result.status !== 0) throw new Error(result.stderr);
  return filePath;
}

await requireAdmin(node, "PUT", "/databases/source", {});
await requireSql(node, "source", [
  "CREATE TABLE item (id DEFAULT (sha3('a')))",
  "CREATE VIEW matching AS SELECT * FROM item WHERE id = sha3('a')",
  "INSERT INTO item VALUES ('a')",
]);
const filePath = exportDatabase("source");
const imported = runDbCommand(node, ["import", "copy", filePath]);
if (imported.status !== 0) reportVerdict(true, imported.stderr.trim());
const ids = (await requireSql(node, "copy", "SELECT id FROM item")).rows[0].join();
const isIdentical = fs.readFileSync(exportDatabase("copy")).equals(fs.readFileSync(filePath));
reportVerdict(
  ids !== "a" || !isIdentical,
  `the copy has [${ids}]; identical export: ${isIdentical}`,
);
