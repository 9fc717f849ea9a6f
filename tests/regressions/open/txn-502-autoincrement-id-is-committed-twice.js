// A trigger that fires only in the re-execution of a concurrent transaction takes a rowid that another transaction has
// reserved. That one then conflicts, or commits the same AUTOINCREMENT id again if the first row has been deleted.
// CONTROL=1 makes the same UPDATE a single statement, which skips the reserved rowid.
import { IS_CONTROL, reportVerdict, startCluster } from "../support/harness.js";
import { createDatabase, makeSequence, requireSql, Stream } from "../support/txn_streams.js";

const [node] = (await startCluster({ nodeFlags: ["--idle-transaction-timeout=1m"] })).nodes;
const SCHEMA = `
  CREATE TABLE outbox (id INTEGER PRIMARY KEY AUTOINCREMENT, body TEXT);
  CREATE TABLE stock AS SELECT 2 AS quantity;
  CREATE TRIGGER sold_out AFTER UPDATE ON stock WHEN new.quantity = 0
    BEGIN INSERT INTO outbox (body) VALUES ('sold out'); END`;
const SALE = "UPDATE stock SET quantity = quantity - 1";

// Returns the ids of all committed rows of the outbox, and the error of the inserting transaction's COMMIT.
async function runScenario(database, hasConsumer) {
  await createDatabase(node, database);
  await requireSql(node, database, makeSequence(SCHEMA));
  const [inserter, seller] = [new Stream(node, database), new Stream(node, database)];
  await inserter.requireRequests([
    "BEGIN CONCURRENT",
    "INSERT INTO outbox (body) VALUES ('welcome')",
  ]);
  if (!IS_CONTROL) await seller.requireRequests(["BEGIN CONCURRENT", SALE]);
  await requireSql(node, database, SALE);
  await seller.sendRequests(IS_CONTROL ? SALE : "COMMIT");
  const [consumedRows] = hasConsumer
    ? await requireSql(node, database, "DELETE FROM outbox RETURNING id")
    : [[]];
  const commit = await inserter.sendRequests("COMMIT");
  const [remainingRows] = await requireSql(node, database, "SELECT id FROM outbox");
  return { ids: [...consumedRows, ...remainingRows].flat(), error: commit.errors[0]?.code };
}

const consumed = await runScenario("consumed", /* hasConsumer= */ true);
const kept = await runScenario("kept", /* hasConsumer= */ false);
reportVerdict(
  new Set(consumed.ids).size < consumed.ids.length || kept.error !== undefined,
  `with a consumer, the committed AUTOINCREMENT ids are [${consumed.ids}]; ` +
    `without one, the COMMIT of the insert has the error ${kept.error ?? "none"}`,
);
