// Region eu, 100 ms from us, fails over and returns. Four clients of eu-1 run interactive
// transactions without think time on its database. CONTROL=1 has one client.
import {
  IS_CONTROL,
  reportVerdict,
  restartNode,
  runPipeline,
  sleep,
  startCluster,
  waitUntil,
} from "../support/harness.js";
import * as core from "../support/proxied_cluster.js";

const CLIENT_COUNT = IS_CONTROL ? 1 : 4;
const HAND_BACK_TIMEOUT_MS = 60000;

const {
  nodes: [us, eu],
} = await startCluster({ regions: "us,eu", rttMs: 100, memoryLimit: "1GiB" });
await core.createDatabase(eu, "shop", { primary_region: "eu" });
core.requireSuccess(await runPipeline(eu, "shop", "CREATE TABLE t(value)"));
await waitUntil(
  async () => (await core.readMetric(us, "wakedb_format_level")) >= 4,
  30000,
  "format level 4 or higher",
);
process.kill(eu.pid, "SIGKILL");
await waitUntil(
  async () => (await runPipeline(us, "shop", "INSERT INTO t VALUES (0)")).status === 200,
  60000,
  "us-1 owns shop",
);
await restartNode(eu);
const returnTime = Date.now();

let handBackTime;
let commitCount = 0;
async function runTransactions() {
  while (!handBackTime && Date.now() - returnTime < HAND_BACK_TIMEOUT_MS) {
    let response = { baton: null };
    for (const sql of [
      "BEGIN IMMEDIATE",
      "INSERT INTO t VALUES (1)",
      "INSERT INTO t VALUES (2)",
      "COMMIT",
    ]) {
      response = await runPipeline(eu, "shop", sql, {
        baton: response.baton,
        keepOpen: sql !== "COMMIT",
      });
      if (response.status !== 200) break;
    }
    if (response.status !== 200) await sleep(100);
    else if (++commitCount && core.getServingNodeId(response) === eu.id) handBackTime = Date.now();
  }
}
await Promise.all(Array.from({ length: CLIENT_COUNT }, runTransactions));
reportVerdict(
  !handBackTime,
  `${handBackTime ? `eu-1 got its database after ${handBackTime - returnTime} ms` : `us-1 still owned the database ${HAND_BACK_TIMEOUT_MS} ms after the return of eu`}, with ${commitCount} commits`,
);
