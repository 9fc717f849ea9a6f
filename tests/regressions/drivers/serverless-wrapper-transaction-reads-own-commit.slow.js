// A concurrent transaction with a staleness bound takes its snapshot from a replica. With @wakedb/serverless, that snapshot
// must include the connection's commits on its other streams. CONTROL=1 omits the bound.
// Bug id: client-620.
import { createDatabase } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, startCluster, waitUntil } from "../support/harness.js";
import { startRewritingProxy } from "../support/rewriting_proxy.js";

const { connect } = await import("@wakedb/serverless");
const cluster = await startCluster({ regions: "us,eu", rttMs: 400 });
const { owner, others } = await createDatabase(cluster, "app", [
  "CREATE TABLE account (version)",
  "INSERT INTO account VALUES (0)",
]);
// A balancer that changes its region between requests.
const target = { url: others[0].url };
const proxy = await startRewritingProxy(target);
const boundHeaders = { "Wakedb-Max-Staleness-Ms": "60000" };
const connection = connect({
  url: `${proxy.url}/db/app/`,
  requestHeaders: IS_CONTROL ? {} : boundHeaders,
});

const selectVersion = async (executor) =>
  (await executor.get("SELECT version FROM account")).version;
const increment = async (executor) =>
  (await executor.get("UPDATE account SET version = version + 1 RETURNING version")).version;
const cases = {
  "transactionAsync() after a statement": [
    () => increment(connection),
    connection.transactionAsync(selectVersion).concurrent,
  ],
  "transactionAsync() after transactionAsync()": [
    connection.transactionAsync(increment),
    connection.transactionAsync(async (transaction) => {
      await transaction.exec("SAVEPOINT first");
      await transaction.get("SELECT 1");
      return selectVersion(transaction);
    }).concurrent,
  ],
  "transaction() after transactionAsync()": [
    connection.transactionAsync(increment),
    connection.transaction(() => selectVersion(connection)).concurrent,
  ],
};
const failures = [];
for (const [description, [write, read]] of Object.entries(cases)) {
  // A transaction starts the replica, which is warm once it answers without a round trip.
  await waitUntil(
    async () => {
      await read();
      const response = await fetch(`${others[0].url}/db/app/v3/pipeline`, {
        method: "POST",
        headers: boundHeaders,
        body: '{"requests":[{"type":"execute","stmt":{"sql":"SELECT * FROM account"}},{"type":"close"}]}',
      });
      return response.headers.get("wakedb-served-by").includes("replica");
    },
    60000,
    "a replica serves reads",
  );
  target.url = owner.url;
  const writtenVersion = await write();
  target.url = others[0].url;
  const version = await read();
  if (version !== writtenVersion) failures.push(`${description}: ${version} of ${writtenVersion}`);
}
reportVerdict(failures.length > 0, failures.join("; ") || "each transaction had the last commit");
