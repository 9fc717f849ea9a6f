// With `libsql`, a RELEASE that was prepared before BEGIN closes the stream. It succeeds, the outer
// transaction is rolled back, and its later statements autocommit.
// Bug id: client-26.
import { createDatabase, runStatements } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, requirePackage, startCluster } from "../support/harness.js";

const cluster = await startCluster();
const { owner } = await createDatabase(cluster, "bank", [
  "CREATE TABLE accounts (name, balance INTEGER)",
  "INSERT INTO accounts VALUES ('a', 100), ('b', 0)",
]);
const connection = new (requirePackage("libsql"))(`${owner.url}/db/bank/`);
const releaseStatement = IS_CONTROL ? undefined : connection.prepare("RELEASE debit");
let expectedBalances = "50 and 50";
try {
  connection.transaction(() => {
    connection.exec("SAVEPOINT debit");
    connection.exec("UPDATE accounts SET balance = balance - 50 WHERE name = 'a'");
    (releaseStatement ?? connection.prepare("RELEASE debit")).run();
    connection.exec("UPDATE accounts SET balance = balance + 50 WHERE name = 'b'");
  })();
} catch (error) {
  console.log(`transaction(): ${error.message}`);
  expectedBalances = "100 and 0";
}
const [[[balances]]] = await runStatements(owner, "bank", [
  "SELECT group_concat(balance, ' and ' ORDER BY name) FROM accounts",
]);
reportVerdict(
  balances !== expectedBalances,
  `the balances are ${balances}, expected ${expectedBalances}`,
);
