// After a 504 outside a transaction, @tursodatabase/serverless continues on a new stream. Its PRAGMAs and
// temporary tables are gone, and no error says so. CONTROL=1 leaves the primary running.
// Bug id: client-41.
import { createDatabase, runStatements, waitUntilServing } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, requirePackage, startCluster } from "../support/harness.js";

const {
  owner,
  others: [entryNode],
} = await createDatabase(await startCluster({ nodesPerRegion: 2 }), "shop", [
  "CREATE TABLE customers (id INTEGER PRIMARY KEY)",
  "CREATE TABLE orders (customer REFERENCES customers ON DELETE CASCADE)",
  "INSERT INTO customers VALUES (1)",
  "INSERT INTO orders VALUES (1)",
]);
const connection = requirePackage("@tursodatabase/serverless").connect({
  url: `${entryNode.url}/db/shop/`,
});
await connection.exec("PRAGMA foreign_keys = OFF");
if (!IS_CONTROL) {
  process.kill(owner.pid, "SIGSTOP");
  setTimeout(() => process.kill(owner.pid, "SIGKILL"), 200);
}
// The write is idempotent, so it may be repeated after an unknown outcome.
const replaceCustomer = () => connection.run("REPLACE INTO customers VALUES (1)");
await replaceCustomer().catch((error) => console.log(`first attempt: ${error.message}`));
await waitUntilServing(entryNode, "shop");
await replaceCustomer();
const { foreign_keys: foreignKeys } = await connection.get("PRAGMA foreign_keys");
const [[[orderCount]]] = await runStatements(entryNode, "shop", ["SELECT count(*) FROM orders"]);
reportVerdict(
  orderCount !== "1",
  `foreign_keys=${foreignKeys}, and ${orderCount} of 1 orders remain`,
);
