// With @wakedb/knex, a failed COMMIT must reach knex.transaction() and each caller that waits for commit(), and end the
// transaction. It must not be an unhandled rejection, which ends Node. CONTROL=1 lets each COMMIT succeed.
// Bug id: client-75, client-80, client-90.
import { setImmediate } from "node:timers/promises";
import { createDatabase } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, startCluster } from "../support/harness.js";
import { createKnex } from "../support/knex.js";

const { owner } = await createDatabase(await startCluster(), "shop", [
  "CREATE TABLE users (id INTEGER PRIMARY KEY)",
  "CREATE TABLE orders (user REFERENCES users DEFERRABLE INITIALLY DEFERRED)",
  "INSERT INTO users VALUES (1)",
]);
let events;
process.removeAllListeners("unhandledRejection");
process.on("unhandledRejection", () => events.push("unhandled"));
const recordOutcome = (promise) =>
  promise.then(
    () => events.push("resolved"),
    (error) => events.push(error.code),
  );
const insertOrder = (trx) => trx("orders").insert({ user: IS_CONTROL ? 1 : 2 });
// Each entry has a callback, and the number of promises whose outcome is recorded.
const CALLBACKS = [
  [insertOrder, 1],
  [(trx) => void insertOrder(trx).then(() => void trx.commit()), 1],
  [(trx) => void insertOrder(trx).then(trx.commit, trx.rollback), 1],
  [(trx) => void Promise.all([insertOrder(trx)]).then(() => trx.commit(), trx.rollback), 1],
  [(trx) => void insertOrder(trx).then(trx.commit).catch(trx.rollback), 1],
  [(trx) => void recordOutcome(insertOrder(trx).then(trx.commit, trx.rollback)), 2],
  [(trx) => void recordOutcome(insertOrder(trx).then(async () => await trx.commit())), 2],
];
const failures = [];
for (const scheme of ["http", "ws"]) {
  const knex = createKnex(`${owner.url.replace("http", scheme)}/db/shop`);
  for (const [callback, outcomeCount] of CALLBACKS) {
    events = [];
    await recordOutcome(knex.transaction(callback));
    await setImmediate();
    const expectedEvents = Array(outcomeCount).fill(IS_CONTROL ? "resolved" : "SQLITE_CONSTRAINT");
    if (String(events) !== String(expectedEvents))
      failures.push(`${scheme}, ${callback}: ${events}`);
  }
  const [{ count }] = await knex("orders").where({ user: 2 }).count({ count: "*" });
  if (count !== 0) failures.push(`${scheme}: a transaction is still open`);
}
reportVerdict(failures.length > 0, failures.join("; ") || "each error was handled");
