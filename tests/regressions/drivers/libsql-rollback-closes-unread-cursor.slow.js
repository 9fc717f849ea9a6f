// After a `break` out of libsql's iterate(), the transaction's next statement fails and gets a detached baton.
// The ROLLBACK with that baton succeeds, but the cursor keeps the write lock. CONTROL=1 omits that statement.
// Bug id: client-61.
import { createDatabase } from "../support/client_helpers.js";
import {
  IS_CONTROL,
  reportVerdict,
  requirePackage,
  runPipeline,
  startCluster,
  waitUntil,
} from "../support/harness.js";

const { owner } = await createDatabase(await startCluster(), "shop", [
  "CREATE TABLE orders (id)",
  `CREATE TABLE items AS WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < 90000)
   SELECT id, hex(randomblob(200)) AS payload FROM ids`,
]);
const connection = new (requirePackage("libsql"))(`${owner.url}/db/shop/`);
connection.exec("BEGIN IMMEDIATE");
// The global reference keeps garbage collection from closing the cursor.
globalThis.rows = connection.prepare("SELECT * FROM items").iterate();
for (const row of globalThis.rows) if (row.id === 1) break;
try {
  if (!IS_CONTROL) connection.exec("INSERT INTO orders VALUES (1)");
} catch (error) {
  console.log(error.message);
}
connection.exec("ROLLBACK");
const rollbackTime = Date.now();
await waitUntil(
  async () => (await runPipeline(owner, "shop", "INSERT INTO orders VALUES (2)")).status === 200,
  120000,
  "another client writes",
);
const waitMs = Date.now() - rollbackTime;
reportVerdict(waitMs > 7000, `another client's write waited ${waitMs} ms after the ROLLBACK`);
