// Linearizable reads run beside one large UPDATE. The database is then forked at a time at which they still returned the old rows.
// CONTROL=1 updates one row, which is no bulk commit.
// Bug id: core-09.
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sendAdmin,
  sleep,
  startCluster,
} from "../support/harness.js";

// Far above the profile's PUT latency, by which any commit's time may precede its visibility.
const MARGIN_MS = 500;
const {
  nodes: [node],
} = await startCluster({ profile: "standard" });
async function runSql(database, requests) {
  const response = await runPipeline(node, database, requests, { timeoutMs: 120000 });
  if (response.status !== 200 || response.errors.some(Boolean))
    throw new Error(`${response.status} ${response.text}`);
  return response;
}
await sendAdmin(node, "PUT", "/databases/shop", {});
await runSql("shop", [
  "CREATE TABLE photos(id INTEGER PRIMARY KEY, state, image)",
  "WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 100000) INSERT INTO photos SELECT n, 'intact', randomblob(3000) FROM numbers",
]);
await sleep(2 * MARGIN_MS);

const READ_SQL = "SELECT state FROM photos WHERE id = 1";
const update = runSql(
  "shop",
  `UPDATE photos SET state = 'broken' ${IS_CONTROL ? "WHERE id = 1" : ""}`,
);
let lastIntactTime = Date.now();
for (
  let sendTime = Date.now();
  (await runSql("shop", READ_SQL)).rows[0][0][0] === "intact";
  await sleep(20), sendTime = Date.now()
)
  lastIntactTime = sendTime;
await update;

const timestamp = new Date(lastIntactTime - MARGIN_MS).toISOString();
const fork = await sendAdmin(node, "PUT", "/databases/recovered", {
  fork_from: { database: "shop", timestamp },
});
if (fork.status !== 201) throw new Error(`the fork got ${fork.status} ${fork.text}`);
const state = (await runSql("recovered", READ_SQL)).rows[0][0][0];
reportVerdict(
  state !== "intact",
  `a linearizable read sent ${MARGIN_MS} ms after ${timestamp} returned 'intact', and the fork at that timestamp has '${state}'`,
);
