// After a streamed cursor that wrote or set a PRAGMA, a stream without transaction, stored SQL or temporary
// objects cannot resume, and a serverless connection fails for good. CONTROL=1 uses results below 64 KiB.
// Bug id: client-111.
import { createDatabase, isProcessRunning } from "../support/client_helpers.js";
import * as harness from "../support/harness.js";

const { owner } = await createDatabase(
  await harness.startCluster(),
  "shop",
  "CREATE TABLE item(a)",
);
const connection = harness
  .requirePackage("@tursodatabase/serverless")
  .connect({ url: `${owner.url}/db/shop` });
await connection.all(
  "INSERT INTO item VALUES (?) RETURNING a",
  "x".repeat(harness.IS_CONTROL ? 60000 : 65512),
);
async function runCursor(firstSql, resultBytes, baton = null) {
  const steps = [firstSql, `SELECT zeroblob(${harness.IS_CONTROL ? 1000 : resultBytes})`].map(
    (sql) => ({ stmt: { sql } }),
  );
  const { status, text } = await harness.sendRequest(`${owner.url}/db/shop/v3/cursor`, {
    body: { baton, batch: { steps } },
  });
  return { status, baton: JSON.parse(text.split("\n")[0]).baton };
}
const largeCursor = await runCursor("INSERT INTO item VALUES (1)", 1e6);
const batons = new Map();
for (const firstSql of ["INSERT INTO item VALUES (1)", "PRAGMA foreign_keys = ON"]) {
  batons.set(firstSql, (await runCursor(firstSql, 100000)).baton);
}

process.kill(owner.pid, "SIGTERM");
await harness.waitUntil(() => !isProcessRunning(owner.pid), 60000, "the node has exited");
await harness.restartNode(owner);

const failures = [];
for (const [firstSql, baton] of batons) {
  const response = await harness.runPipeline(owner, "shop", "SELECT 1", { baton });
  if (response.status !== 200) failures.push(`${response.json?.code} after ${firstSql}`);
}
let errorCount = 0;
for (let index = 0; index < 10; index++) await connection.all("SELECT 1").catch(() => errorCount++);
if (errorCount > 0) failures.push(`${errorCount} of 10 serverless queries failed`);
// This stream cannot resume, and only an error status makes a client open a new one.
const { status } = await runCursor("SELECT 1", 1, largeCursor.baton);
if (status !== (harness.IS_CONTROL ? 200 : 400))
  failures.push(`status ${status} after a large cursor`);
harness.reportVerdict(failures.length > 0, failures.join("; ") || "all streams resumed");
