// Each VACUUM of libSQL duplicates a vector index's row in libsql_vector_meta_shadow, and the first
// write after an import deletes only one of them. CONTROL=1 omits VACUUM.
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

const LibsqlDatabase = requirePackage("libsql");
const CREATE_INDEX_SQL = "CREATE INDEX movie_embedding ON movie (libsql_vector_idx(embedding))";
const directory = createTemporaryDirectory();
const sourcePath = path.join(directory, "source.db");
const source = new LibsqlDatabase(sourcePath);
source.exec(`CREATE TABLE movie (id INTEGER PRIMARY KEY, embedding F32_BLOB(2)); ${CREATE_INDEX_SQL};
  INSERT INTO movie VALUES (1, vector('[1, 0]')), (2, vector('[0, 1]'))`);
if (!IS_CONTROL) source.exec("VACUUM; VACUUM; VACUUM");
source.close();

const [node] = (await startCluster()).nodes;
const file = fs.readFileSync(sourcePath);
const imported = await sendAdmin(node, "POST", "/databases/shop/import", file);
if (imported.status !== 201) throw new Error(`import: ${imported.status} ${imported.text}`);
const { rows } = await runPipeline(node, "shop", [
  "INSERT INTO movie VALUES (3, vector('[1, 1]'))",
  "PRAGMA integrity_check",
]);
const integrityResult = rows[1][0][0];

const exportPath = path.join(directory, "export.db");
const response = await fetch(`${node.url}/admin/v1/databases/shop/export`);
fs.writeFileSync(exportPath, Buffer.from(await response.arrayBuffer()));
const exported = new LibsqlDatabase(exportPath);
exported.exec(`DROP INDEX movie_embedding; ${CREATE_INDEX_SQL}`);
const matchCount = exported
  .prepare("SELECT id FROM vector_top_k('movie_embedding', vector('[1, 1]'), 3)")
  .all().length;
reportVerdict(
  integrityResult !== "ok" || matchCount !== 3,
  `integrity_check: ${integrityResult}; libSQL finds ${matchCount} of 3 rows in the export`,
);
