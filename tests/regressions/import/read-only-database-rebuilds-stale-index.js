// A file with an index on a STORED column is imported with read_only. CONTROL=1 omits that setting.
import { requireAdmin, requireSql } from "../support/backup_cluster.js";
import { IS_CONTROL, reportVerdict, runPipeline, sleep, startCluster } from "../support/harness.js";

const ROW_COUNT = 50000;
const [node] = (await startCluster()).nodes;
await requireAdmin(node, "PUT", "/databases/source", {});
await requireSql(node, "source", [
  "CREATE TABLE product(id INTEGER PRIMARY KEY, name TEXT, slug TEXT AS (lower(name)) STORED UNIQUE)",
  "CREATE TABLE review(slug TEXT REFERENCES product(slug))",
  `INSERT INTO product(name) SELECT 'Item' || value FROM generate_series(1, ${ROW_COUNT})`,
  "INSERT INTO review VALUES ('item7')",
]);
const file = Buffer.from(
  await (await fetch(`${node.url}/admin/v1/databases/source/export`)).arrayBuffer(),
);
const settings = encodeURIComponent(JSON.stringify({ read_only: !IS_CONTROL }));
await requireAdmin(node, "POST", `/databases/catalog/import?settings=${settings}`, file);

let rowsRead;
let checkError;
for (let index = 0; index < 5; ++index) {
  const lookup = await requireSql(
    node,
    "catalog",
    `SELECT id FROM product WHERE slug = 'item${ROW_COUNT}'`,
  );
  rowsRead = lookup.json.results[0].response.result.rows_read;
  checkError = (await runPipeline(node, "catalog", "PRAGMA foreign_key_check")).errors[0];
  await sleep(1000);
}
const writeError = (await runPipeline(node, "catalog", "DELETE FROM review")).errors[0];
if (!IS_CONTROL && writeError?.code !== "SQLITE_READONLY")
  reportVerdict(true, `a write after the rebuild got ${writeError?.code ?? "no error"}`);
reportVerdict(
  rowsRead > 10 || checkError !== undefined,
  `the fifth lookup by a unique key has rows_read=${rowsRead}; foreign_key_check: ${checkError?.message ?? "ok"}`,
);
