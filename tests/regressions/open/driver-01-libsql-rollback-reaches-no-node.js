// The ROLLBACK of a `libsql` transaction reaches no node. The driver keeps its baton, so the next
// write runs inside the old transaction, and is lost with it.
import { createDatabase, runStatements } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, requirePackage, startCluster } from "../support/harness.js";
import { startRequestDropper } from "../support/request_dropper.js";

const cluster = await startCluster();
const { owner } = await createDatabase(cluster, "app", ["CREATE TABLE items (name)"]);
const proxy = await startRequestDropper(owner, IS_CONTROL ? undefined : "ROLLBACK");
const connection = new (requirePackage("libsql"))(`${proxy.url}/db/app/`);
try {
  connection.transaction(() => {
    connection.exec("INSERT INTO items VALUES ('abandoned')");
    throw new Error("the application abandons its transaction");
  })();
} catch (error) {
  console.log(`transaction(): ${error.message}; inTransaction is ${connection.inTransaction}`);
}
let expectedNames = "later";
try {
  connection.exec("INSERT INTO items VALUES ('later')");
} catch (error) {
  console.log(`the later write: ${error.message}`);
  expectedNames = null;
}
// The write waits until no transaction is open.
const [, [[names]]] = await runStatements(owner, "app", [
  "DELETE FROM items WHERE false",
  "SELECT group_concat(name) FROM items",
]);
if (!IS_CONTROL) {
  // Here the node must acknowledge the later write, and must not commit it.
  await proxy.assertEqualRequests("later", () => {
    const other = new (requirePackage("libsql"))(`${proxy.url}/db/app/`);
    other.exec("BEGIN ");
    other.exec("INSERT INTO items VALUES ('abandoned')");
    other.exec("INSERT INTO items VALUES ('later')");
    other.exec("ROLLBACK");
  });
}
reportVerdict(names !== expectedNames, `the items are ${names}, expected ${expectedNames}`);
