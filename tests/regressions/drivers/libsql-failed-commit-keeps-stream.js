// `libsql` appends `close` to a call that it expects to end in autocommit mode. If a transaction is
// open all the same, the close rolls it back silently, and the following statements autocommit.
// CONTROL=1 runs the same calls on a local file.
// Bug id: client-31.
import path from "node:path";

import { createDatabase } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, requirePackage, startCluster } from "../support/harness.js";

const cluster = await startCluster();
const { owner } = await createDatabase(cluster, "shop", ["SELECT 1"]);
const Database = requirePackage("libsql");
const url = IS_CONTROL ? path.join(cluster.directory, "shop.db") : `${owner.url}/db/shop/`;
new Database(url).exec(`CREATE TABLE customers (id INTEGER PRIMARY KEY);
  CREATE TABLE orders (customer REFERENCES customers DEFERRABLE INITIALLY DEFERRED)`);

// Each scenario ends with ROLLBACK, so it must leave no row.
const SCENARIOS = {
  "a COMMIT that violates a deferred foreign key": [
    "BEGIN",
    "INSERT INTO orders VALUES (1)",
    "COMMIT",
  ],
  "a script that fails before its COMMIT": ["BEGIN; INSERT INTO customers VALUES (2), (2); COMMIT"],
  "a script with a SAVEPOINT": [
    "DELETE FROM orders; SAVEPOINT work; INSERT INTO customers VALUES (2)",
  ],
};
const failures = [];
for (const [name, calls] of Object.entries(SCENARIOS)) {
  const connection = new Database(url);
  let isRefused = false;
  for (const sql of [...calls, "INSERT INTO customers VALUES (1)", "ROLLBACK"]) {
    // An application cannot continue a transaction that is reported as lost.
    if (isRefused && sql !== "ROLLBACK") continue;
    let outcome = "ok";
    try {
      connection.exec(sql);
    } catch (error) {
      outcome = error.message;
      isRefused ||= outcome.includes("STREAM_EXPIRED");
    }
    isRefused ||= outcome !== "ok" && !connection.inTransaction;
    console.log(`${sql}: ${outcome}; inTransaction=${connection.inTransaction}`);
  }
  if (new Database(url).prepare("DELETE FROM customers").run().changes > 0) failures.push(name);
}
reportVerdict(
  failures.length > 0,
  `an INSERT outlived ROLLBACK after: ${failures.join("; ") || "none"}`,
);
