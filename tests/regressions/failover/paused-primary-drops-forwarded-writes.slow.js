// A client of another node closes its WebSocket while the primary is paused. The primary then starts the
// abandoned writes, which replace the application's later write. CONTROL=1 sends small writes.
// SCHEME=http aborts HTTP requests instead.
// Bug id: client-81.
import { createDatabase, runStatements } from "../support/client_helpers.js";
import * as harness from "../support/harness.js";

const { createClient } = harness.requirePackage("@libsql/client");
const ROUND_COUNT = 6;
const cluster = await harness.startCluster({ nodesPerRegion: 2 });
let overwriteCount = 0;
for (let index = 0; index < ROUND_COUNT; index++) {
  const database = `shop${index}`;
  const { owner, others } = await createDatabase(cluster, database, [
    "CREATE TABLE documents AS SELECT 'initial' AS version, '' AS body",
  ]);
  const controller = new AbortController();
  const client = createClient({
    url: `${others[0].url.replace("http", process.env.SCHEME ?? "ws")}/db/${database}/`,
    fetch: (request) => fetch(request, { signal: controller.signal }),
  });
  await client.execute("SELECT 1");
  process.kill(owner.pid, "SIGSTOP");
  await harness.sleep(20);
  const args = ["x".repeat(harness.IS_CONTROL ? 1 : Number(process.env.BODY_BYTES ?? 300000))];
  for (let count = 0; count < 10; count++)
    client
      .execute({ sql: "UPDATE documents SET version = 'abandoned', body = ?", args })
      .catch(() => {});
  await harness.sleep(500);
  controller.abort();
  client.close();
  await harness.sleep(700);
  const laterWrite = runStatements(others[0], database, "UPDATE documents SET version = 'later'");
  await harness.sleep(100);
  process.kill(owner.pid, "SIGCONT");
  await laterWrite;
  await harness.sleep(1000);
  const rows = await runStatements(others[0], database, "SELECT version FROM documents");
  if (rows[0][0][0] !== "later") overwriteCount++;
}
harness.reportVerdict(
  overwriteCount > 0,
  `an abandoned write replaced the later one in ${overwriteCount} of ${ROUND_COUNT} rounds`,
);
