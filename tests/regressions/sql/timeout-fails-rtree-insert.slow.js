// A statement's timeout interrupts only the nested statement that is running. If that is the statistics query of an R*Tree with an
// auxiliary column, SQLite ignores the error and uses the table without its prepared statements: an INSERT succeeds and stores nothing.
// Pauses of the node make the timeout expire. CONTROL=1 keeps the pauses and uses the default write_statement_timeout.
// Bug id: sql-18.
import { IS_CONTROL, reportVerdict, runPipeline, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { createDatabase, runWithoutErrors } from "../support/sql_requests.js";

const TIMEOUT_MS = 200;
const TABLE_COUNT = 100;
const INSERTS_PER_REQUEST = 100;
const DURATION_MS = 12000;
const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await createDatabase(node, "maps");
await runWithoutErrors(node, "maps", [
  "BEGIN",
  ...Array.from({ length: TABLE_COUNT }, (_, index) => [
    `CREATE TABLE t${index}(a UNIQUE, b UNIQUE)`,
    `INSERT INTO t${index} VALUES (1, 1)`,
  ]).flat(),
  "CREATE VIRTUAL TABLE places USING rtree(id, min_x, max_x, +name)",
  "COMMIT",
  "ANALYZE",
]);
await cluster.stopNode(node);
if (!IS_CONTROL) node.settings = { write_statement_timeout: `${TIMEOUT_MS}ms` };
await cluster.startNode(node);

let isRunning = true;
const pauses = (async () => {
  for (const deadline = Date.now() + DURATION_MS; Date.now() < deadline; await sleep(30)) {
    node.process.kill("SIGSTOP");
    await sleep(1.2 * TIMEOUT_MS);
    node.process.kill("SIGCONT");
  }
  isRunning = false;
})();

const acknowledgedIds = [];
for (let firstId = 1; isRunning; firstId += INSERTS_PER_REQUEST) {
  const ids = Array.from({ length: INSERTS_PER_REQUEST }, (_, index) => firstId + index);
  // After a failed statement, as after another connection's commit, the R*Tree is connected again.
  const statements = ids.flatMap((id) => [
    "INSERT INTO t0 VALUES (1, 1)",
    `INSERT INTO places VALUES (${id}, 1, 2, 'name')`,
  ]);
  const { status, errors } = await runPipeline(node, "maps", statements);
  if (status === 200) acknowledgedIds.push(...ids.filter((_, index) => !errors[2 * index + 1]));
}
await pauses;

const { rows } = await runWithoutErrors(node, "maps", "SELECT id FROM places");
const storedIds = new Set(rows[0].map(([id]) => Number(id)));
const lostIds = acknowledgedIds.filter((id) => !storedIds.has(id));
reportVerdict(
  lostIds.length > 0,
  `${lostIds.length} of ${acknowledgedIds.length} acknowledged inserts are missing: ${lostIds.join(", ")}`,
);
