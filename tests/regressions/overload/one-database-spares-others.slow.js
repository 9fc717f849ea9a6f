// Sixty clients join on one database that exceeds the cache. The node must still answer a one-row read of
// another database. CONTROL=1 uses one client.
// Bug id: stress-22.
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sleep,
  startCluster,
  waitUntil,
} from "../support/harness.js";
import { countBy, createDatabase, readMemoryMib, startProbe } from "../support/stress_common.js";

const ROW_COUNT = 240000;
const CLIENT_COUNT = IS_CONTROL ? 1 : 60;
const [node] = (await startCluster({ memoryLimit: "256MiB", profile: "s3" })).nodes;
const formatSeries = (count) =>
  `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT ${count}) `;
await createDatabase(node, "large", ["CREATE TABLE t (content)"]);
for (let rowCount = 0; rowCount < ROW_COUNT; rowCount += 20000) {
  const sql = `${formatSeries(20000)} INSERT INTO t SELECT hex(randomblob(500)) FROM n`;
  await waitUntil(
    async () => (await runPipeline(node, "large", sql)).status === 200,
    60000,
    "the insert succeeds",
  );
}
await createDatabase(node, "other", ["CREATE TABLE t (x)", "INSERT INTO t VALUES (1)"]);
const pickRowId = () => Math.floor(Math.random() * ROW_COUNT);
async function runLoad(clientCount, durationMs, makeSql) {
  const endTime = Date.now() + durationMs;
  const statuses = [];
  async function runClient() {
    while (Date.now() < endTime) {
      const timeoutMs = Math.max(1, endTime + 1000 - Date.now());
      const { status } = await runPipeline(node, "large", makeSql(), { timeoutMs });
      statuses.push(status);
      if (status !== 200) await sleep(200);
    }
  }
  await Promise.all(Array.from({ length: clientCount }, runClient));
  console.log(`large: ${countBy(statuses)}, ${readMemoryMib(node.pid)} MiB resident`);
}
const probe = startProbe(node, "other", "SELECT * FROM t", 10);
await runLoad(
  CLIENT_COUNT,
  15000,
  () =>
    `SELECT sum(length(content)) FROM (SELECT * FROM t WHERE rowid > ${pickRowId()} LIMIT 5000)`,
);
await runLoad(
  CLIENT_COUNT,
  40000,
  () =>
    `${formatSeries(3000)} SELECT sum(length(content)) FROM n JOIN t ON t.rowid = (i * 7919 + ${pickRowId()}) % ${ROW_COUNT}`,
);
const { failureCount, totalCount, lastError } = await probe.stop();
await sleep(5000);
console.log(
  `${readMemoryMib(node.pid)} MiB resident after 5 s idle, peak ${readMemoryMib(node.pid, "VmHWM")}`,
);
reportVerdict(
  failureCount > 0,
  `${failureCount} of ${totalCount} reads of the other database failed ${lastError}`,
);
