// With `libsql`, a statement that was prepared before transaction() closes the stream. Its first
// execution is acknowledged and rolled back, and the later ones autocommit.
// Bug id: client-17.
import { createDatabase, runStatements } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, requirePackage, startCluster } from "../support/harness.js";

const cluster = await startCluster();
const { owner } = await createDatabase(cluster, "bank", [
  "CREATE TABLE accounts (name, balance INTEGER)",
  "INSERT INTO accounts VALUES ('a', 100), ('b', 0)",
]);
const connection = new (requirePackage("libsql"))(`${owner.url}/db/bank/`);
const sql = "UPDATE accounts SET balance = balance + ? WHERE name = ?";
let statement = IS_CONTROL ? undefined : connection.prepare(sql);
let expectedBalances = "50 and 50";
try {
  connection.transaction(() => {
    statement ??= connection.prepare(sql);
    statement.run(-50, "a");
    statement.run(50, "b");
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
