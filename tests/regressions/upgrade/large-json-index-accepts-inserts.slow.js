// The comparison of a valid unique index on large JSON documents exceeds the connection's memory. After the
// upgrade, every insert into an unrelated table with a NOCASE key fails. CONTROL=1 uses 1 MB documents.
// Bug id: sql-50.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { importWithStaleIndexes } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";

const DOCUMENT_BYTES = IS_CONTROL ? 1e6 : 36e6;
const cluster = await ManualCluster.start({ settings: { memory_limit: "4GiB" } });
const node = await cluster.addNode("a", "us");
await importWithStaleIndexes(cluster, node, "db", [
  "CREATE TABLE person(email TEXT COLLATE NOCASE UNIQUE)",
  "CREATE TABLE document(body)",
  "CREATE UNIQUE INDEX document_id ON document(body ->> 'id')",
  ...Array.from(
    { length: 6 },
    (_, id) =>
      `INSERT INTO document VALUES (json_object('id', ${id}, 'text', printf('%.*c', ${DOCUMENT_BYTES}, 'x')))`,
  ),
  "INSERT INTO person VALUES ('before')",
]);
const { status, errors } = await cluster.runSql(node, "db", [
  "INSERT INTO person VALUES ('first')",
  "REINDEX person",
  "INSERT INTO person VALUES ('second')",
]);
reportVerdict(
  status !== 200 || errors.some(Boolean),
  `${status}; INSERT, REINDEX, INSERT: ${errors.slice(0, 3).map((error) => error?.message ?? "ok")}`,
);
