// With @tursodatabase/serverless, a read with a staleness hint is never served by a replica.
// CONTROL=1 sends the same statement with batch(), which has no probe step.
// Bug id: client-115.
import { createDatabase } from "../support/client_helpers.js";
import * as harness from "../support/harness.js";

const SQL = "/*+ max_staleness_ms=20000 */ SELECT count(*) FROM item";
const {
  others: [entryNode],
} = await createDatabase(
  await harness.startCluster({ regions: "us,eu", rttMs: 50 }),
  "shop",
  "CREATE TABLE item(a)",
);
const isFromReplica = (response) => /replica/.test(response.headers.get("wakedb-served-by"));
await harness.waitUntil(
  async () => isFromReplica(await harness.runPipeline(entryNode, "shop", SQL)),
  20000,
  "a replica answers",
);
let replicaCount = 0;
const originalFetch = fetch;
globalThis.fetch = async (...args) => {
  const response = await originalFetch(...args);
  if (isFromReplica(response)) replicaCount++;
  return response;
};
const connection = harness
  .requirePackage("@tursodatabase/serverless")
  .connect({ url: `${entryNode.url}/db/shop` });
for (let index = 0; index < 20; index++)
  await (harness.IS_CONTROL ? connection.batch([SQL]) : connection.all(SQL));
harness.reportVerdict(replicaCount === 0, `a replica served ${replicaCount} of 20 reads`);
