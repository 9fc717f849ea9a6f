// Eight nodes share an uplink to the store, and commits of 1 MB use about a third of it. The load is five times as high for 3 s.
// The bug is present if commits still fail or take seconds 30 to 45 s later. CONTROL=1 omits the burst.
// TRIGGER=stall replaces it with 5 s without uplink. Flushes wait for a full tail, unless FLUSHES=1.
// Bug id: core-621.
import { IS_CONTROL, reportVerdict, sendAdmin, sendRequest, sleep } from "../support/harness.js";
import { startLink } from "../support/limits_link.js";
import * as load from "../support/limits_load.js";

const NODE_COUNT = Number(process.env.NODE_COUNT ?? 8);
const DATABASE_COUNT = 16;
const COMMIT_BYTES = Number(process.env.COMMIT_BYTES ?? 1000000);
const UPLINK_BYTES_PER_SECOND = Number(process.env.UPLINK_BYTES_PER_SECOND ?? 5e6);
const LOAD_FRACTION = Number(process.env.LOAD_FRACTION ?? 0.3);
const WRITES_PER_SECOND = (LOAD_FRACTION * UPLINK_BYTES_PER_SECOND) / COMMIT_BYTES;
const BURST_SECONDS = Number(process.env.BURST_SECONDS ?? 3);
const AFTER_WINDOW_COUNT = Number(process.env.AFTER_WINDOW_COUNT ?? 9);
const WINDOW_SECONDS = 5;

const flags = process.env.FLUSHES
  ? []
  : ["--flush-interval=10m", "--flush-tail-bytes=16MiB", "--max-retained-slots=30000"];

const store = await load.startStore();
const link = await startLink(store.port);
const nodes = await Promise.all(
  Array.from({ length: NODE_COUNT }, (_, index) =>
    load.startNode(`us-${index + 1}`, link.port, { flags }),
  ),
);
await load.waitForMembership(nodes);
await load.runConcurrently(DATABASE_COUNT, 8, async (index) => {
  await sendAdmin(nodes[0], "PUT", `/databases/d${index}`, {});
  load.requireSuccess(
    await load.executeSql(nodes[0], `d${index}`, "CREATE TABLE t(id INTEGER PRIMARY KEY, v BLOB)"),
  );
});
await store.setProfile("standard");

const drawIndex = (count) => Math.floor(Math.random() * count);
const writes = load.startLoad(WRITES_PER_SECOND, 600, () =>
  load.executeSql(
    nodes[drawIndex(NODE_COUNT)],
    `d${drawIndex(DATABASE_COUNT)}`,
    `REPLACE INTO t VALUES(1, randomblob(${COMMIT_BYTES}))`,
  ),
);

async function measureWindows(label, windowCount) {
  const windows = [];
  while (windows.length < windowCount) {
    const startBytes = link.getCounters().uploadedBytes;
    await sleep(WINDOW_SECONDS * 1000);
    const byteCount = link.getCounters().uploadedBytes - startBytes;
    const uplinkPercent = Math.round((100 * byteCount) / WINDOW_SECONDS / UPLINK_BYTES_PER_SECOND);
    windows.push({ ...writes.takeWindow(), uplinkPercent });
    console.log(
      `${label} ${windows.length * WINDOW_SECONDS} s: uplink ${uplinkPercent}%; ${load.formatWindow(windows.at(-1))}`,
    );
  }
  return windows;
}
const isHealthy = ({ failureCount, p50Ms }) => failureCount === 0 && p50Ms < 1000;

// The first commits, which are hedged, could themselves be the trigger.
await sleep(5000);
link.setLimits({ upload: UPLINK_BYTES_PER_SECOND });
const baseline = (await measureWindows("before", 2)).at(-1);
if (!isHealthy(baseline) || baseline.uplinkPercent > 55)
  throw new Error("the cluster does not carry the load before the trigger");
if (!IS_CONTROL && process.env.TRIGGER === "stall") {
  link.setLimits({ upload: 0 });
  await sleep(5000);
  link.setLimits({ upload: UPLINK_BYTES_PER_SECOND });
} else if (!IS_CONTROL) {
  writes.ratePerSecond = 5 * WRITES_PER_SECOND;
  await sleep(BURST_SECONDS * 1000);
  writes.ratePerSecond = WRITES_PER_SECOND;
}
const lastWindows = (await measureWindows("after", AFTER_WINDOW_COUNT)).slice(-3);

const metrics = await Promise.all(nodes.map(({ url }) => sendRequest(`${url}/metrics`)));
const sumMetric = (prefix) =>
  metrics
    .flatMap(({ text }) => text.split("\n"))
    .filter((line) => line.startsWith(prefix))
    .reduce((sum, line) => sum + Number(line.split(" ").at(-1)), 0);
for (const prefix of [
  "wakedb_log_segment_bytes_total",
  'wakedb_store_bytes_total{operation="PUT",priority="commit"}',
  'wakedb_store_bytes_total{operation="PUT",priority="flush"}',
  'wakedb_store_hedges_total{operation="PUT",priority="commit"}',
  'wakedb_store_attempts_total{operation="PUT",outcome="error",priority="commit"}',
])
  console.log(prefix, sumMetric(prefix));
reportVerdict(
  !lastWindows.some(isHealthy),
  `before: ${load.formatWindow(baseline)}; at the end: ${load.formatWindow(lastWindows.at(-1))}, uplink ${lastWindows.at(-1).uplinkPercent}%`,
);
