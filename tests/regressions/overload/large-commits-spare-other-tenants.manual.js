// One database gets concurrent commits of 2 MB on a node whose uplink to the store has 100 Mbit/s. The downlink is idle.
// The bug is present if cached reads of the node's other databases fail or take over 5 s. CONTROL=1 omits those commits.
import { IS_CONTROL, reportVerdict, sendAdmin, sleep } from "../support/harness.js";
import { startLink } from "../support/limits_link.js";
import * as load from "../support/limits_load.js";

const UPLINK_BYTES_PER_SECOND = 12.5e6;
const NEIGHBOR_COUNT = 20;
const WRITER_COUNT = 40;
const LOAD_SECONDS = 30;

const store = await load.startStore();
const link = await startLink(store.port);
const node = await load.startNode("us-1", link.port);
const neighbors = Array.from({ length: NEIGHBOR_COUNT }, (_, index) => `neighbor${index}`);
for (const name of ["bulk", ...neighbors]) {
  await sendAdmin(node, "PUT", `/databases/${name}`, {});
  load.requireSuccess(
    await load.executeSql(node, name, "CREATE TABLE t(id INTEGER PRIMARY KEY, v BLOB)"),
  );
}
await store.setProfile("standard");
link.setLimits({ upload: UPLINK_BYTES_PER_SECOND });

const sendToNeighbor = (sql) =>
  load.executeSql(node, neighbors[Math.floor(Math.random() * NEIGHBOR_COUNT)], sql);
const writes = load.startLoad(20, 120, () =>
  sendToNeighbor("REPLACE INTO t VALUES(1, randomblob(100))"),
);
const reads = load.startLoad(20, 120, () => sendToNeighbor("SELECT count(*) FROM t"));
await sleep(5000);
console.log(
  `before: writes ${load.formatWindow(writes.takeWindow())}; reads ${load.formatWindow(reads.takeWindow())}`,
);

const endTime = Date.now() + LOAD_SECONDS * 1000;
const bulkCounts = {};
const writersFinished = load.runConcurrently(IS_CONTROL ? 0 : 500, WRITER_COUNT, async (index) => {
  if (Date.now() >= endTime) return;
  const { status, isOk } = await load.executeSql(
    node,
    "bulk",
    `REPLACE INTO t VALUES(${index % WRITER_COUNT}, randomblob(2000000))`,
  );
  bulkCounts[status] = (bulkCounts[status] ?? 0) + 1;
  if (!isOk) await sleep(1000);
});
await sleep(LOAD_SECONDS * 1000);
await Promise.all([writes.stop(), reads.stop(), writersFinished]);
const [writeWindow, readWindow] = [writes.takeWindow(), reads.takeWindow()];
console.log(
  `large commits by status: ${JSON.stringify(bulkCounts)}; last error of a read: ${readWindow.lastError}`,
);
reportVerdict(
  readWindow.failureCount > 0 || readWindow.p99Ms > 5000,
  `other databases' reads: ${load.formatWindow(readWindow)}; their writes: ${load.formatWindow(writeWindow)}`,
);
