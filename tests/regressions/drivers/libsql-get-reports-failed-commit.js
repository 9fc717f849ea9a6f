// With `libsql`, get() returns the row of an INSERT ... RETURNING whose commit then fails.
// Bug id: client-22.
import { createDatabase, runStatements } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, requirePackage, startCluster } from "../support/harness.js";

const cluster = await startCluster();
const { owner } = await createDatabase(cluster, "shop", [
  "CREATE TABLE customers (id INTEGER PRIMARY KEY)",
  `CREATE TABLE orders (id INTEGER PRIMARY KEY, customer_id REFERENCES customers ${IS_CONTROL ? "" : "DEFERRABLE INITIALLY DEFERRED"})`,
]);
const connection = new (requirePackage("libsql"))(`${owner.url}/db/shop/`);
let row;
try {
  row = connection.prepare("INSERT INTO orders (customer_id) VALUES (7) RETURNING id").get();
} catch (error) {
  reportVerdict(false, `get() failed: ${error.message}`);
}
const [[[rowCount]]] = await runStatements(owner, "shop", ["SELECT count(*) FROM orders"]);
reportVerdict(rowCount === "0", `get() returned id=${row?.id}, and the table has ${rowCount} rows`);
