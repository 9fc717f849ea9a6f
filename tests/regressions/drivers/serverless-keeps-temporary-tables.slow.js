// After an error in a cursor, @tursodatabase/serverless sends get_autocommit, and ignores its status. That request
// receives the only STREAM_EXPIRED, so the next statement runs without the temporary tables and PRAGMA values.
// TRIGGER=lock needs no fault: a write times out in the write queue. CONTROL=1 omits the trigger.
// Bug id: client-60.
import { createDatabase, runStatements, waitUntilServing } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, requirePackage, startCluster } from "../support/harness.js";

const {
  owner,
  others: [entryNode],
} = await createDatabase(await startCluster({ nodesPerRegion: 2 }), "shop", [
  "CREATE TABLE customers (id INTEGER PRIMARY KEY)",
  "CREATE TABLE orders (customer REFERENCES customers ON DELETE CASCADE)",
  "CREATE TABLE prices (amount)",
  "INSERT INTO customers VALUES (1)",
  "INSERT INTO orders VALUES (1)",
  "INSERT INTO prices VALUES (1)",
]);
const openConnection = () =>
  requirePackage("@tursodatabase/serverless").connect({ url: `${entryNode.url}/db/shop/` });
const connection = openConnection();
const runAndLog = (sql) =>
  connection.run(sql).then(
    () => console.log(`${sql}: ok`),
    (error) => console.log(`${sql}: ${error.code}: ${error.message}`),
  );
await connection.exec("PRAGMA foreign_keys = OFF");
await connection.exec("CREATE TEMP TABLE prices AS SELECT * FROM main.prices");
if (!IS_CONTROL && process.env.TRIGGER === "lock") {
  const writer = openConnection();
  await writer.exec("BEGIN IMMEDIATE");
  const keepAliveTimer = setInterval(() => writer.get("SELECT 1"), 1000);
  await runAndLog("INSERT INTO customers VALUES (2)");
  clearInterval(keepAliveTimer);
  await writer.exec("COMMIT");
} else if (!IS_CONTROL) {
  process.kill(owner.pid, "SIGSTOP");
  setTimeout(() => process.kill(owner.pid, "SIGKILL"), 200);
  // The write is idempotent, so it may be repeated after an unknown outcome.
  await runAndLog("DELETE FROM prices");
}
await waitUntilServing(entryNode, "shop");
try {
  await connection.run("DELETE FROM prices");
  await connection.run("REPLACE INTO customers VALUES (1)");
} catch (error) {
  console.log(`the application stops at: ${error.message}`);
}
const [[rowCounts]] = await runStatements(entryNode, "shop", [
  "SELECT (SELECT count(*) FROM prices), (SELECT count(*) FROM orders)",
]);
reportVerdict(
  rowCounts.includes("0"),
  `main.prices and orders have ${rowCounts.join(" and ")} rows, expected 1 and 1`,
);
