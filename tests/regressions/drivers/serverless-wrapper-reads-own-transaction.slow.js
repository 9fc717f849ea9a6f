// transactionAsync() has its own stream. Bounded reads of @wakedb/serverless must include its commit, and must use a
// replica again afterwards. STOCK_DRIVER=1 uses @tursodatabase/serverless, which fails.
// Bug id: R5.
import { createDatabase } from "../support/client_helpers.js";
import { reportVerdict, startCluster, waitUntil } from "../support/harness.js";

const { connect } = await import(
  process.env.STOCK_DRIVER ? "@tursodatabase/serverless" : "@wakedb/serverless"
);
const cluster = await startCluster({ regions: "us,eu", rttMs: 40 });
const { others } = await createDatabase(cluster, "app", "CREATE TABLE account (version)");

let lastHeaders;
const originalFetch = globalThis.fetch;
globalThis.fetch = async (...args) => {
  const response = await originalFetch(...args);
  lastHeaders = response.headers;
  return response;
};
const connection = connect({ url: `${others[0].url}/db/app/` });
async function readFromReplica() {
  await connection.all("/*+ max_staleness_ms=60000 */ SELECT * FROM account");
  return lastHeaders.get("wakedb-served-by").includes("replica");
}

const failures = [];
for (const nextSql of [undefined, "SELECT 1", "ROLLBACK"]) {
  await waitUntil(readFromReplica, 30000, "a replica serves reads");
  await connection.transactionAsync((transaction) =>
    transaction.run("INSERT INTO account VALUES (1)"),
  )();
  // The stream must have the token from the primary, because a replica has the commit only by chance.
  let hasReachedPrimary = false;
  if (nextSql) {
    await connection.run(`/*+ max_staleness_ms=60000 */ ${nextSql}`).catch(() => {});
    hasReachedPrimary =
      nextSql !== "ROLLBACK" && lastHeaders.get("wakedb-served-by").includes("primary");
  }
  if (!hasReachedPrimary && (await readFromReplica()))
    failures.push(`a replica answered first after ${nextSql ?? "the commit"}`);
}
await waitUntil(readFromReplica, 30000, "a replica serves reads again");
reportVerdict(failures.length > 0, failures.join("; ") || "each commit was read from the primary");
