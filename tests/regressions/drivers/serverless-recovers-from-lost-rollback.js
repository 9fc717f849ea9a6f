// A statement of a `@tursodatabase/serverless` transaction and then its ROLLBACK reach no node. The
// connection's next transaction must run, and nothing of the first may commit.
import { createDatabase, runStatements } from "../support/client_helpers.js";
import { reportVerdict, requirePackage, startCluster } from "../support/harness.js";

const cluster = await startCluster({ nodeFlags: ["--idle-transaction-timeout=2s"] });
const { owner } = await createDatabase(cluster, "app", ["CREATE TABLE items (name)"]);
const connection = requirePackage("@tursodatabase/serverless").connect({
  url: `${owner.url}/db/app`,
});
const insertItem = (name) => connection.run("INSERT INTO items VALUES (?)", name);
const originalFetch = fetch;
await Promise.allSettled([
  connection.transaction(async () => {
    await insertItem("first");
    globalThis.fetch = () => Promise.reject(new TypeError("fetch failed"));
    await insertItem("second");
  })(),
]);
globalThis.fetch = originalFetch;
const refusal = await insertItem("refused").catch((error) => error.code);
const wasInTransaction = connection.inTransaction;
await connection.transaction(() => insertItem("next"))();
const [[[names]]] = await runStatements(owner, "app", ["SELECT group_concat(name) FROM items"]);
reportVerdict(
  names !== "next" || refusal !== "STREAM_EXPIRED" || !wasInTransaction,
  `the items are ${names}, after ${refusal} with inTransaction=${wasInTransaction}`,
);
