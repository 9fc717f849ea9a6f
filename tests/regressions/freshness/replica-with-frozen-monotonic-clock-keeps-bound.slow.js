// A replica that resumes from a pause must keep staleness bounds, although its monotonic clocks stood still.
// SIGSTOP and a preloaded library imitate the paused virtual machine. CONTROL=1 lets the clocks count the pause.
// Bug id: lifecycle-04.
import fs from "node:fs";
import path from "node:path";
import { IS_CONTROL, reportVerdict, sleep, waitUntil } from "../support/harness.js";
import { buildPreloadLauncher } from "../support/known_support.js";
import { ManualCluster } from "../support/ops_cluster.js";

const BOUND_MS = 2000;
const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const pausedTimePath = path.join(cluster.directory, "paused-time");
fs.writeFileSync(pausedTimePath, Buffer.alloc(8));
const primary = await cluster.addNode("us-1", "us");
const replica = await cluster.addNode("eu-1", "eu", {
  binary: buildPreloadLauncher({ PAUSED_TIME_PATH: pausedTimePath }),
});
await cluster.requireAdmin(primary, "PUT", "/databases/shop", {});
await cluster.requireSql(primary, "shop", "CREATE TABLE counter AS SELECT 1 AS value");
const readReplica = () =>
  cluster.runSql(replica, "shop", "SELECT value FROM counter", {
    headers: { "wakedb-max-staleness-ms": `${BOUND_MS}` },
  });
const waitForReplica = () =>
  waitUntil(
    async () => (await readReplica()).headers.get("wakedb-served-by")?.includes("replica"),
    60000,
    "the replica serves reads",
  );
await waitForReplica();

replica.process.kill("SIGSTOP");
await sleep(20);
const pauseStartNs = process.hrtime.bigint();
// The primary closes the silent subscription, so the replica finds no update when it resumes.
await sleep(15000);
await cluster.requireSql(primary, "shop", "UPDATE counter SET value = 2");
await sleep(BOUND_MS + 500);
const pendingReads = Promise.all(Array.from({ length: 8 }, readReplica));
await sleep(500);
const pausedNs = process.hrtime.bigint() - pauseStartNs;
if (!IS_CONTROL)
  fs.writeFileSync(pausedTimePath, new Uint8Array(BigInt64Array.of(pausedNs).buffer), {
    flag: "r+",
  });
replica.process.kill("SIGCONT");
const outcomes = (await pendingReads).map(
  (response) => response.rows[0]?.[0][0] ?? `status ${response.status}`,
);
await waitForReplica();
reportVerdict(
  outcomes.includes("1"),
  `reads with a bound of ${BOUND_MS} ms, sent ${BOUND_MS + 500} ms after a write of 2, returned [${outcomes}]`,
);
