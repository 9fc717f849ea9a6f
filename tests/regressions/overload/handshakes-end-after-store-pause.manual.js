// Ten nodes use a TLS store of one thread (profile s3) at well under half of its capacity. The store pauses for 3 s.
// The bug is present if the same load still fails or takes seconds 25 to 40 s later. CONTROL=1 omits the pause.
// PROFILE=standard uses a store without TLS. It needs 4 CPUs.
import fs from "node:fs";

import {
  IS_CONTROL,
  reportVerdict,
  sendAdmin,
  sendRequest,
  sleep,
  startCluster,
} from "../support/harness.js";
import * as load from "../support/limits_load.js";

const NODE_COUNT = 10;
const DATABASE_COUNT = 200;
const ROW_COUNT = 100000;
const READS_PER_SECOND = 1800;
const WRITES_PER_SECOND = 150;
const PAUSE_MS = 3000;
const WINDOW_SECONDS = 5;
const profile = process.env.PROFILE ?? "s3";

// --store-cpus gives the store one CPU and one thread.
const [, firstCpu, lastCpu] = fs
  .readFileSync("/proc/self/status", "utf8")
  .match(/Cpus_allowed_list:\s+(\d+)-(\d+)/)
  .map(Number);
const { nodes, store } = await startCluster({
  nodesPerRegion: NODE_COUNT,
  profile,
  devFlags: ["--store-cpus", `${firstCpu}`, "--node-cpus", `${firstCpu + 1}-${lastCpu}`],
  nodeFlags: ["--cache-bytes=0", "--threads=4"],
});
const setProfile = (name) => sendRequest(`${store.url}/_profile`, { method: "PUT", body: name });
await setProfile("local");
await sendAdmin(nodes[0], "PUT", "/databases/source", {});
load.requireSuccess(
  await load.executeSql(nodes[0], "source", [
    "CREATE TABLE counters(id INTEGER PRIMARY KEY, value)",
    "CREATE TABLE documents(id INTEGER PRIMARY KEY, body)",
    `INSERT INTO documents SELECT value, printf('%.1900c', 'x') FROM generate_series(1, ${ROW_COUNT})`,
  ]),
);
await load.runConcurrently(DATABASE_COUNT, 8, async (index) => {
  await sendAdmin(nodes[index % NODE_COUNT], "PUT", `/databases/d${index}`, {
    fork_from: { database: "source" },
  });
  load.requireSuccess(
    await load.executeSql(nodes[0], `d${index}`, "INSERT INTO counters VALUES(1, 1)"),
  );
});
await setProfile(profile);

const drawIndex = (count) => Math.floor(Math.random() * count);
const sendSql = (sql) =>
  load.executeSql(nodes[drawIndex(NODE_COUNT)], `d${drawIndex(DATABASE_COUNT)}`, sql);
const writes = load.startLoad(WRITES_PER_SECOND, 600, () =>
  sendSql(`REPLACE INTO counters VALUES(${drawIndex(20)}, 1)`),
);
// Nearly every read misses one page.
const sendRead = () =>
  sendSql(`SELECT length(body) FROM documents WHERE id = ${1 + drawIndex(ROW_COUNT)}`);
const reads = load.startLoad(READS_PER_SECOND, 600, sendRead, 15000);

async function readCounters() {
  const fields = fs.readFileSync(`/proc/${store.pid}/stat`, "utf8").split(" ");
  const counters = {
    time: performance.now(),
    storeTicks: Number(fields[13]) + Number(fields[14]),
    connectCount: 0,
  };
  for (const { text } of await Promise.all(nodes.map((node) => sendRequest(`${node.url}/metrics`))))
    counters.connectCount += Number(
      text.match(/^wakedb_http_client_connects_total (\S+)/m)?.[1] ?? 0,
    );
  return counters;
}

async function measureWindows(label, seconds) {
  const windows = [];
  for (
    let elapsedSeconds = WINDOW_SECONDS;
    elapsedSeconds <= seconds;
    elapsedSeconds += WINDOW_SECONDS
  ) {
    const start = await readCounters();
    await sleep(WINDOW_SECONDS * 1000);
    const end = await readCounters();
    const getRate = (name) =>
      Math.round((1000 * (end[name] - start[name])) / (end.time - start.time));
    const window = {
      ...reads.takeWindow(),
      storePercent: getRate("storeTicks"),
      connectRate: getRate("connectCount"),
    };
    windows.push(window);
    console.log(
      `${label} ${elapsedSeconds} s: store CPU ${window.storePercent}%, ${window.connectRate} connects/s; ` +
        `reads ${load.formatWindow(window)}; writes ${load.formatWindow(writes.takeWindow())}`,
    );
  }
  return windows;
}
const isHealthy = ({ okCount, p50Ms }) =>
  okCount >= 0.8 * READS_PER_SECOND * WINDOW_SECONDS && p50Ms < 1000;

// A sudden start could itself be the trigger.
for (let percent = 10; percent <= 100; percent += 10) {
  reads.ratePerSecond = (READS_PER_SECOND * percent) / 100;
  await sleep(500);
}
const baseline = (await measureWindows("before", 15)).at(-1);
if (!isHealthy(baseline) || baseline.storePercent > 75)
  throw new Error("the cluster does not carry the load before the pause");
if (!IS_CONTROL) {
  process.kill(store.pid, "SIGSTOP");
  await sleep(PAUSE_MS);
  process.kill(store.pid, "SIGCONT");
}
const lastWindows = (await measureWindows("after", Number(process.env.AFTER_SECONDS ?? 40))).slice(
  -3,
);
const describeWindow = ({ okCount, p50Ms, storePercent, connectRate }) =>
  `${Math.round(okCount / WINDOW_SECONDS)} reads/s at a p50 of ${p50Ms} ms, store CPU ${storePercent}%, ${connectRate} connects/s`;
reportVerdict(
  !lastWindows.some(isHealthy),
  `before: ${describeWindow(baseline)}; at the end: ${describeWindow(lastWindows.at(-1))}`,
);
