// If read_statement_timeout expires while integrity_check scans the content of an FTS4 table, the statement succeeds and reports
// that the healthy index is malformed. The table grows until the check times out. CONTROL=1 uses the default timeout.
// Bug id: sql-19.
import { IS_CONTROL, reportVerdict, runPipeline, startCluster } from "../support/harness.js";
import { createDatabase, runWithoutErrors } from "../support/sql_requests.js";

const TIMEOUT_MS = 300;
const [node] = (
  await startCluster({ nodeFlags: IS_CONTROL ? [] : [`--read-statement-timeout=${TIMEOUT_MS}ms`] })
).nodes;
await createDatabase(node, "search");
await runWithoutErrors(node, "search", "CREATE VIRTUAL TABLE documents USING fts4(body)");

let result;
let slowCheckCount = 0;
for (let addedRowCount = 5000; slowCheckCount < 3; addedRowCount = Math.ceil(1.2 * addedRowCount)) {
  await runWithoutErrors(
    node,
    "search",
    `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < ${addedRowCount})
     INSERT INTO documents SELECT 'the quick brown fox jumps over the lazy dog ' || (i % 100) FROM n`,
  );
  const startTime = Date.now();
  // On a loaded machine, the timeout can also fail the whole request.
  const { status, text } = await runPipeline(node, "search", "PRAGMA integrity_check(documents)");
  if (![200, 413, 429, 503].includes(status)) throw new Error(`status ${status}: ${text}`);
  result = text;
  if (result.includes("malformed")) break;
  if (Date.now() - startTime > TIMEOUT_MS) slowCheckCount++;
}
// This statement has the write timeout, and fails if the index is malformed.
await runWithoutErrors(
  node,
  "search",
  "INSERT INTO documents(documents) VALUES ('integrity-check')",
);
reportVerdict(
  result.includes("malformed"),
  `integrity_check of a healthy table returned ${result}`,
);
