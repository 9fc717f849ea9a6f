// With @wakedb/serverless, a response that is truncated at any byte must give an error or the whole result, and statements
// that are queued behind a failed BEGIN must not run. STOCK_DRIVER=1 uses @tursodatabase/serverless, which fails.
// Bug id: client-501, driver-02.
import assert from "node:assert/strict";

import { createDatabase, runStatements } from "../support/client_helpers.js";
import { reportVerdict, startCluster } from "../support/harness.js";
import { startRewritingProxy } from "../support/rewriting_proxy.js";

const { connect } = await import(
  process.env.STOCK_DRIVER ? "@tursodatabase/serverless" : "@wakedb/serverless"
);
const { owner } = await createDatabase(await startCluster(), "app", "CREATE TABLE items (name)");
const proxy = await startRewritingProxy(owner);
const connection = connect({ url: `${proxy.url}/db/app/` });
const failures = [];

const selectRows = (executor) => executor.all("SELECT value FROM generate_series(1, 3)");
// The response has the baton, step_begin, three rows, step_end, and two entries of the driver's probe.
for (let lineCount = 1; lineCount < 8; lineCount++) {
  for (const extraBytes of [-1, 0, 1]) {
    proxy.rewriteResponse = (body) =>
      body.slice(0, body.split("\n", lineCount).join("\n").length + 1 + extraBytes);
    for (const read of [() => selectRows(connection), connection.transactionAsync(selectRows)]) {
      const rows = await read().catch(() => undefined);
      if (rows && rows.length !== 3) failures.push(`${lineCount} lines gave ${rows.length} rows`);
      if (connection.inTransaction) failures.push(`${lineCount} lines began a transaction`);
    }
  }
}
proxy.rewriteResponse = (body) => body;
await connection.reconnect();
assert.equal((await selectRows(connection)).length, 3);

proxy.dropsRequest = (body) => body.includes("BEGIN");
for (const method of ["exec", "run"]) {
  const outcomes = await Promise.allSettled(
    ["BEGIN", "INSERT INTO items VALUES ('queued')", "COMMIT"].map((sql) =>
      connection[method](sql),
    ),
  );
  if (outcomes.some(({ status }) => status === "fulfilled"))
    failures.push(`a statement behind ${method}("BEGIN") has run`);
}
proxy.dropsRequest = () => false;
// Other errors do not reach the queue.
await Promise.all([
  assert.rejects(connection.run("SELECT missing_column")),
  connection.run("INSERT INTO items VALUES ('independent')"),
]);
await connection
  .transactionAsync((transaction, name) => transaction.run("INSERT INTO items VALUES (?)", name))
  .immediate("transaction");
const [rows] = await runStatements(owner, "app", "SELECT name FROM items");
if (rows.join() !== "independent,transaction") failures.push(`the items are ${rows.join()}`);
reportVerdict(failures.length > 0, failures.join("; ") || "all results and transactions are whole");
