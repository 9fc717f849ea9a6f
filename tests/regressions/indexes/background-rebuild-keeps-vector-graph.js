// A libSQL file with a vector index and a stale index is imported with read_only, queried and exported. libSQL then searches
// the export. CONTROL=1 omits the stale index.
// Bug id: last-605.
import fs from "node:fs";
import path from "node:path";
import {
  createTemporaryDirectory,
  IS_CONTROL,
  reportVerdict,
  requirePackage,
  sendAdmin,
  sleep,
  startCluster,
} from "../support/harness.js";
import { requireSql } from "../support/txn_streams.js";

const Database = requirePackage("libsql");
const directory = createTemporaryDirectory();
const [sourcePath, exportPath] = ["source.db", "export.db"].map((name) =>
  path.join(directory, name),
);
const source = new Database(sourcePath);
source.exec(`CREATE TABLE movie (embedding F32_BLOB(2));
  CREATE INDEX similar ON movie (libsql_vector_idx(embedding));
  INSERT INTO movie VALUES (vector('[1,0]')), (vector('[0,1]'));
  CREATE TABLE product (name, slug AS (lower(name)) STORED ${IS_CONTROL ? "" : "UNIQUE"});
  INSERT INTO product VALUES ('A')`);
source.close();

const [node] = (await startCluster()).nodes;
const settings = encodeURIComponent(JSON.stringify({ read_only: true }));
const imported = await sendAdmin(
  node,
  "POST",
  `/databases/shop/import?settings=${settings}`,
  fs.readFileSync(sourcePath),
);
if (imported.status !== 201) throw new Error(`the import failed: ${imported.text}`);
await requireSql(node, "shop", "SELECT * FROM product WHERE slug = 'a'");
await sleep(2000);
const exported = await fetch(`${node.url}/admin/v1/databases/shop/export`);
fs.writeFileSync(exportPath, Buffer.from(await exported.arrayBuffer()));
try {
  new Database(exportPath).prepare("SELECT id FROM vector_top_k('similar', '[1,0]', 1)").all();
} catch (error) {
  reportVerdict(true, `libSQL cannot search the export: ${error.message}`);
}
reportVerdict(false, "libSQL searches the export");
