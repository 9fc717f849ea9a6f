// transactionAsync() of @tursodatabase/serverless has its own stream, so a read with a bound in its comment misses that
// commit. A load balancer sends the transaction to the primary region. CONTROL=1 uses @wakedb/serverless.
import { createDatabase } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, startCluster, waitUntil } from "../support/harness.js";

const { connect } = await import(IS_CONTROL ? "@wakedb/serverless" : "@tursodatabase/serverless");
const cluster = await startCluster({ regions: "us,eu", rttMs: 400 });
const { owner, others } = await createDatabase(cluster, "app", "CREATE TABLE items (name)");

let servedBy;
const originalFetch = globalThis.fetch;
globalThis.fetch = async (url, options) => {
  const node = options.body.includes("max_staleness_ms") ? others[0] : owner;
  const response = await originalFetch(node.url + new URL(url).pathname, options);
  servedBy = response.headers.get("wakedb-served-by");
  return response;
};
const connection = connect({ url: `${owner.url}/db/app/` });
const selectItems = () => connection.all("/*+ max_staleness_ms=60000 */ SELECT * FROM items");
let staleCount = 0;
for (let expectedCount = 1; expectedCount <= 5; expectedCount++) {
  await waitUntil(
    async () => (await selectItems()) && servedBy.includes("replica"),
    30000,
    "a replica serves reads",
  );
  await connection.transactionAsync((transaction) =>
    transaction.run("INSERT INTO items VALUES (1)"),
  )();
  if ((await selectItems()).length !== expectedCount) staleCount++;
}
reportVerdict(staleCount > 0, `${staleCount} of 5 reads missed their connection's commit`);
