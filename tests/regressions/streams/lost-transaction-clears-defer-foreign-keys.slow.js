// PRAGMA defer_foreign_keys survives the ROLLBACK of a lost transaction, so the stream's next transaction
// skips ON DELETE RESTRICT. CONTROL=1 rolls the transaction back before it expires.
// Bug id: client-43.
import { createDatabase } from "../support/client_helpers.js";
import {
  IS_CONTROL,
  reportVerdict,
  requirePackage,
  sleep,
  startCluster,
} from "../support/harness.js";

const { owner } = await createDatabase(await startCluster(), "shop", [
  "CREATE TABLE customers (id INTEGER PRIMARY KEY, name)",
  "CREATE TABLE orders (customer REFERENCES customers ON DELETE RESTRICT)",
  "INSERT INTO customers VALUES (1, 'first')",
  "INSERT INTO orders VALUES (1)",
]);
const connection = requirePackage("@tursodatabase/serverless").connect({
  url: `${owner.url}/db/shop/`,
});
await connection.exec("BEGIN IMMEDIATE");
await connection.exec("PRAGMA defer_foreign_keys = ON");
if (!IS_CONTROL) await sleep(6500);
await connection.exec("ROLLBACK");
const outcome = await connection
  .batch(["DELETE FROM customers", "INSERT INTO customers (name) VALUES ('second')"], "write")
  .then(
    () => "committed",
    (error) => error.message,
  );
reportVerdict(outcome === "committed", `deleting a restricted parent: ${outcome}`);
