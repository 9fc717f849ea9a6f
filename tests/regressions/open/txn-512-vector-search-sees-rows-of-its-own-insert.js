// In INSERT ... SELECT, vector_top_k() finds the rows that the same statement has inserted, unlike any other read of that
// table. CONTROL=1 adds RETURNING, which makes SQLite finish the SELECT first.
import { IS_CONTROL, reportVerdict, startCluster } from "../support/harness.js";
import { createDatabase, makeSequence, requireSql } from "../support/txn_streams.js";

const [node] = (await startCluster()).nodes;
await createDatabase(node, "library");
await requireSql(
  node,
  "library",
  makeSequence(`CREATE TABLE document (id INTEGER PRIMARY KEY, nearest_id, embedding F32_BLOB(2));
    CREATE INDEX document_embedding ON document (libsql_vector_idx(embedding));
    INSERT INTO document VALUES (1, NULL, vector('[1, 0]'));
    CREATE TABLE upload (embedding);
    INSERT INTO upload VALUES (vector('[0, 1]')), (vector('[0.1, 1]'))`),
);
await requireSql(
  node,
  "library",
  `INSERT INTO document (nearest_id, embedding)
     SELECT match.id, upload.embedding FROM upload, vector_top_k('document_embedding', upload.embedding, 1) AS match
     ${IS_CONTROL ? "RETURNING id" : ""}`,
);
const [rows] = await requireSql(
  node,
  "library",
  "SELECT nearest_id FROM document WHERE id > 1 ORDER BY id",
);
reportVerdict(rows.join() !== "1,1", `the new rows have the nearest ids [${rows}], expected [1,1]`);
