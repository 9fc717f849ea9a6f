// Six nodes share an uplink to the store, and a steady load uses about a fifth of it. The store pauses for 1 s.
// The bug is present if most requests still fail or take seconds 45 to 60 s later. CONTROL=1 omits the pause.
// TRIGGER=burst replaces the pause with 2 s of five times the writes.
// NODE_FLAGS adds flags: --max-repeated-bytes=0 shows the cause. IDLE_SECONDS continues with almost no load.
import { IS_CONTROL, reportVerdict, sendAdmin, sleep } from "../support/harness.js";
import { startLink } from "../support/limits_link.js";
import * as load from "../support/limits_load.js";

const NODE_COUNT = 6;
const DATABASE_COUNT = 50;
const WRITES_PER_SECOND = 400;
const READS_PER_SECOND = 50;
const UPLINK_BYTES_PER_SECOND = 5e6;
const PAUSE_MS = 1000;
const WINDOW_SECONDS = 5;
const flags = process.env.NODE_FLAGS?.split(" ") ?? [];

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
link.setLimits({ upload: UPLINK_BYTES_PER_SECOND });

const drawIndex = (count) => Math.floor(Math.random() * count);
const sendSql = (sql) =>
  load.executeSql(nodes[drawIndex(NODE_COUNT)], `d${drawIndex(DATABASE_COUNT)}`, sql);
const writes = load.startLoad(WRITES_PER_SECOND, 600, () =>
  sendSql(`REPLACE INTO t VALUES(${drawIndex(20)}, randomblob(500))`),
);
const reads = load.startLoad(READS_PER_SECOND, 600, () => sendSql("SELECT count(*) FROM t"));

async function measureWindows(label, seconds) {
  const windows = [];
  for (
    let elapsedSeconds = WINDOW_SECONDS;
    elapsedSeconds <= seconds;
    elapsedSeconds += WINDOW_SECONDS
  ) {
    const startBytes = link.getCounters().uploadedBytes;
    await sleep(WINDOW_SECONDS * 1000);
    const uplinkPercent = Math.round(
      (100 * (link.getCounters().uploadedBytes - startBytes)) /
        WINDOW_SECONDS /
        UPLINK_BYTES_PER_SECOND,
    );
    windows.push({ ...writes.takeWindow(), uplinkPercent });
    console.log(
      `${label} ${elapsedSeconds} s: uplink ${uplinkPercent}%; writes ${load.formatWindow(windows.at(-1))}; reads ${load.formatWindow(reads.takeWindow())}`,
    );
  }
  return windows;
}
const isHealthy = ({ okCount, p50Ms }) =>
  okCount >= 0.8 * WRITES_PER_SECOND * WINDOW_SECONDS && p50Ms < 1000;

const baseline = (await measureWindows("before", 15)).at(-1);
if (!isHealthy(baseline) || baseline.uplinkPercent > 50)
  throw new Error("the cluster does not carry the load before the pause");
if (!IS_CONTROL && process.env.TRIGGER === "burst") {
  writes.ratePerSecond = 5 * WRITES_PER_SECOND;
  await sleep(2000);
  writes.ratePerSecond = WRITES_PER_SECOND;
} else if (!IS_CONTROL) {
  process.kill(store.pid, "SIGSTOP");
  await sleep(PAUSE_MS);
  process.kill(store.pid, "SIGCONT");
}
const windows = await measureWindows("after", 60);
writes.ratePerSecond = reads.ratePerSecond = 1;
await measureWindows("idle", Number(process.env.IDLE_SECONDS ?? 0));

const lastWindows = windows.slice(-3);
const okCount = lastWindows.reduce((sum, window) => sum + window.okCount, 0);
reportVerdict(
  !lastWindows.some(isHealthy),
  `${okCount} of ${3 * WINDOW_SECONDS * WRITES_PER_SECOND} writes succeeded from 45 to 60 s, with the uplink at ` +
    `${lastWindows.at(-1).uplinkPercent}%; before, it was at ${baseline.uplinkPercent}% and the commit p50 was ${baseline.p50Ms} ms`,
);
