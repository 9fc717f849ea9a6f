// An FTS5 rank function that a rolled back transaction set stays in the pooled connection, and ranks other streams' queries.
// CONTROL=1 omits the statement from the transaction.
// Bug id: sql-11.
import { IS_CONTROL, reportVerdict, startCluster } from "../support/harness.js";
import { createDatabase, describeResult, runWithoutErrors } from "../support/sql_requests.js";

const [node] = (await startCluster()).nodes;
await createDatabase(node, "search");
await runWithoutErrors(node, "search", [
  "CREATE VIRTUAL TABLE documents USING fts5(title, body)",
  "INSERT INTO documents VALUES ('x', 'y'), ('y', 'x z'), ('q', 'q'), ('q', 'q'), ('q', 'q')",
]);
const search = () =>
  describeResult(node, "search", "SELECT rowid FROM documents('x') ORDER BY rank");

const before = await search();
await runWithoutErrors(node, "search", [
  "BEGIN",
  IS_CONTROL ? "SELECT 1" : "INSERT INTO documents(documents, rank) VALUES ('rank', 'bm25(1, 10)')",
  "ROLLBACK",
]);
const after = await search();
reportVerdict(
  after !== before,
  `order before the rolled back transaction: ${before}; after it: ${after}`,
);
