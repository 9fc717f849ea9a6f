// A freshness comment on a later statement of a sequence must be obeyed or refused.
// CONTROL=1 sends the same statements as separate execute requests.
// Bug id: known-24.
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sendAdmin,
  startCluster,
  waitUntil,
} from "../support/harness.js";
import "../support/known_support.js";

const [primary, replica] = (await startCluster({ regions: "us,eu", rttMs: 400 })).nodes;
await sendAdmin(primary, "PUT", "/databases/shop", {});
await runPipeline(primary, "shop", [
  "CREATE TABLE counter (value)",
  "INSERT INTO counter VALUES (0)",
]);
const STALE_READ = "/*+ max_staleness_ms=60000 */ SELECT value FROM counter";
const buildRequests = (secondSql) =>
  IS_CONTROL ? [STALE_READ, secondSql] : [{ type: "sequence", sql: `${STALE_READ}; ${secondSql}` }];
const isAccepted = (response) => response.status === 200 && !response.errors.some(Boolean);

const TRIAL_COUNT = 5;
let staleCount = 0;
for (let value = 1; value <= TRIAL_COUNT; ++value) {
  await waitUntil(
    async () =>
      (await runPipeline(replica, "shop", STALE_READ)).headers
        .get("wakedb-served-by")
        ?.includes("replica"),
    30000,
    "the replica serves reads",
  );
  const { token } = await runPipeline(primary, "shop", `UPDATE counter SET value = ${value}`);
  const response = await runPipeline(replica, "shop", [
    ...buildRequests(`/*+ min_token=${token} */ SELECT value FROM counter`),
    STALE_READ,
  ]);
  if (
    isAccepted(response) &&
    (response.token < token || Number(response.rows.at(-2)[0][0]) < value)
  )
    ++staleCount;
}
const acceptsMalformed = isAccepted(
  await runPipeline(replica, "shop", buildRequests("/*+ min_token=malformed */ SELECT 1")),
);
reportVerdict(
  staleCount > 0 || acceptsMalformed,
  `${staleCount} of ${TRIAL_COUNT} pipelines were older than their min_token; malformed comment accepted: ${acceptsMalformed}`,
);
