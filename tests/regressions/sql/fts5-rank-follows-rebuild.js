// After a change of an FTS5 table's rank function and a rebuild on another pooled connection, a third keeps the old function.
// CONTROL=1 omits the rebuild.
// Bug id: sql-10.
import { IS_CONTROL, reportVerdict, startCluster } from "../support/harness.js";
import { createDatabase, runWithoutErrors } from "../support/sql_requests.js";

const [node] = (await startCluster()).nodes;
await createDatabase(node, "search");
await runWithoutErrors(node, "search", [
  "CREATE VIRTUAL TABLE documents USING fts5(title, body)",
  "INSERT INTO documents VALUES ('x', 'y'), ('y', 'x z'), ('q', 'q'), ('q', 'q'), ('q', 'q')",
]);
const SEARCH = "SELECT rowid FROM documents('x') ORDER BY rank";

// Each open transaction holds one pooled connection.
async function runOnThreeStreams(requests) {
  const responses = [];
  for (let index = 0; index < 3; index++)
    responses.push(await runWithoutErrors(node, "search", requests, { keepOpen: true }));
  return responses;
}
const streams = await runOnThreeStreams(["BEGIN", SEARCH, "COMMIT", "BEGIN"]);
const statements = [
  "INSERT INTO documents(documents, rank) VALUES ('rank', 'bm25(1, 10)')",
  IS_CONTROL ? "SELECT 1" : "INSERT INTO documents(documents) VALUES ('rebuild')",
  "SELECT 1",
];
for (const [index, { baton }] of streams.entries())
  await runWithoutErrors(node, "search", [statements[index], "COMMIT"], { baton });

const orders = (await runOnThreeStreams(["BEGIN", SEARCH])).map(({ rows }) => rows[1].join(","));
reportVerdict(
  orders.some((order) => order !== "2,1"),
  `expected the order 2,1 on three new streams: ${orders.join(" | ")}`,
);
