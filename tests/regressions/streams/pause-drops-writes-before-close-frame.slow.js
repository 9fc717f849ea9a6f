// A node that resumes from a pause executes the writes of a @libsql/client that was closed meanwhile, after that
// application's later write on another node. CONTROL=1 sends small values, so that one read includes the close frame.
// Bug id: client-62.
import { createDatabase, runStatements, waitUntilServing } from "../support/client_helpers.js";
import {
  IS_CONTROL,
  reportVerdict,
  requirePackage,
  sleep,
  startCluster,
} from "../support/harness.js";

const {
  owner,
  others: [entryNode],
} = await createDatabase(await startCluster({ nodesPerRegion: 2 }), "shop", [
  "CREATE TABLE documents (id INTEGER PRIMARY KEY, revision, content)",
]);
const client = requirePackage("@libsql/client").createClient({
  url: `${entryNode.url.replace("http", "ws")}/db/shop/`,
});
await client.execute("SELECT 1");
process.kill(entryNode.pid, "SIGSTOP");
await sleep(100);
const writes = Array.from({ length: 10 }, (_, id) =>
  client
    .execute({
      sql: "REPLACE INTO documents VALUES (?, 'abandoned', ?)",
      args: [id, "x".repeat(IS_CONTROL ? 10 : Number(process.env.VALUE_BYTES ?? 20000))],
    })
    .catch((error) => error.code),
);
await sleep(1000);
client.close();
console.log(`the writes failed with ${[...new Set(await Promise.all(writes))]}`);
await waitUntilServing(owner, "shop");
await runStatements(owner, "shop", ["REPLACE INTO documents VALUES (0, 'later', '')"]);
await sleep(Number(process.env.PAUSE_MS ?? 2000));
process.kill(entryNode.pid, "SIGCONT");
await sleep(3000);
const [[[revision, rowCount]]] = await runStatements(owner, "shop", [
  "SELECT (SELECT revision FROM documents WHERE id = 0), count(*) FROM documents WHERE revision = 'abandoned'",
]);
reportVerdict(
  rowCount !== "0",
  `${rowCount} abandoned writes took effect; document 0 is ${revision}`,
);
