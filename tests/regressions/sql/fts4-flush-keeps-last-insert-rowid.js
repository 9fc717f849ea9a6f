// FTS4 sets last_insert_rowid() to 0 when a later statement makes it flush. CONTROL=1 uses FTS5.
// Bug id: sql-78.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
await cluster.requireSql(node, "db", [
  `CREATE VIRTUAL TABLE document USING ${IS_CONTROL ? "fts5" : "fts4"}(body)`,
  "CREATE TABLE tag(document_id, name)",
  "BEGIN",
  "INSERT INTO document(rowid, body) VALUES (7, 'text')",
  "INSERT INTO tag SELECT last_insert_rowid(), 'new' WHERE true",
  "COMMIT",
]);
const { rows } = await cluster.requireSql(node, "db", "SELECT document_id FROM tag");
reportVerdict(String(rows[0]) !== "7", `document_id is ${rows[0]}`);
