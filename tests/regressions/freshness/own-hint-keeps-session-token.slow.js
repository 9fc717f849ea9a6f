// With @wakedb/client, a statement's own min_token comment replaces the session's token, so the read misses the session's write.
// CONTROL=1 omits the comment.
// Bug id: client-10.
import { createDatabase, importWakedbClient } from "../support/client_helpers.js";
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  startCluster,
  waitUntil,
} from "../support/harness.js";

setTimeout(() => {
  throw new Error("the reproduction exceeded 120 s");
}, 120000);
const cluster = await startCluster({ regions: "us,eu", rttMs: 300 });
const {
  owner,
  others: [replicaNode],
} = await createDatabase(cluster, "shop", [
  "CREATE TABLE counter (value)",
  "INSERT INTO counter VALUES (1)",
]);
let olderToken;
await waitUntil(
  async () => {
    const response = await runPipeline(
      replicaNode,
      "shop",
      "/*+ max_staleness_ms=60000 */ SELECT value FROM counter",
    );
    olderToken = response.token;
    return response.headers.get("wakedb-served-by")?.includes("replica");
  },
  30000,
  "the replica serves reads",
);

// One client, whose requests reach two regions, as behind a global load balancer.
let targetNode = owner;
const sendToTarget = async (request) =>
  fetch(targetNode.url + new URL(request.url).pathname, {
    method: request.method,
    headers: request.headers,
    body: await request.text(),
  });
const client = (await importWakedbClient()).createClient({
  url: `${owner.url}/db/shop/`,
  freshness: "session",
  fetch: sendToTarget,
});
await client.execute("UPDATE counter SET value = 2");
targetNode = replicaNode;
const value = await client
  .execute(`${IS_CONTROL ? "" : `/*+ min_token=${olderToken} */ `}SELECT value FROM counter`)
  .then(
    (result) => result.rows[0].value,
    (error) => error.code ?? error.name,
  );
reportVerdict(value === 1, `the session wrote 2 and then read ${value}`);
