// A `break` out of libsql's iterate() in a write transaction blocks all writers beyond idle_transaction_timeout,
// and beyond the acknowledged ROLLBACK. CONTROL=1 reads all rows.
// Bug id: client-46.
import { createDatabase } from "../support/client_helpers.js";
import {
  IS_CONTROL,
  reportVerdict,
  requirePackage,
  runPipeline,
  sleep,
  startCluster,
  waitUntil,
} from "../support/harness.js";

const { owner } = await createDatabase(await startCluster(), "shop", [
  "CREATE TABLE orders (id)",
  `CREATE TABLE items AS WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < 30000)
   SELECT id, hex(randomblob(200)) AS payload FROM ids`,
]);
const connection = new (requirePackage("libsql"))(`${owner.url}/db/shop/`);
connection.exec("BEGIN IMMEDIATE");
// The global reference keeps garbage collection from closing the cursor.
globalThis.rows = connection.prepare("SELECT * FROM items").iterate();
for (const row of globalThis.rows) if (!IS_CONTROL && row.id === 1) break;
const startTime = Date.now();
connection.exec("ROLLBACK");
const rollbackMs = Date.now() - startTime;
await sleep(10);
await waitUntil(
  async () => (await runPipeline(owner, "shop", "INSERT INTO orders VALUES (1)")).status === 200,
  120000,
  "another client writes",
);
const writeMs = Date.now() - startTime;
reportVerdict(
  writeMs > 15000,
  `ROLLBACK succeeded after ${rollbackMs} ms, and another client's write after ${writeMs} ms`,
);
