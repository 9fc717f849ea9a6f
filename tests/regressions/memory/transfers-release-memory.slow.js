// A read of 16 MB that succeeds on a node with 256 MiB must succeed again once a mix of transfers,
// scans and writes has ended. CONTROL=1 runs no such load.
// Bug id: stress-21.
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sendAdmin,
  sendRequest,
  sleep,
  startCluster,
} from "../support/harness.js";
import {
  countBy,
  createDatabase,
  makePipelineBody,
  postAndDiscard,
  readMemoryMib,
} from "../support/stress_common.js";

const ROW_COUNTS = [100, 700, 1300, 4000, 10000];
const [node] = (
  await startCluster({ memoryLimit: process.env.MEMORY_LIMIT ?? "256MiB", profile: "express" })
).nodes;
const makeInsert = (rowCount) =>
  `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < ${rowCount})
   REPLACE INTO t(rowid, content) SELECT i, hex(randomblob(2000)) FROM n`;
const exportDatabase = async (rowCount) =>
  Buffer.from(
    await (await fetch(`${node.url}/admin/v1/databases/d${rowCount}/export`)).arrayBuffer(),
  );
const files = {};
await createDatabase(node, "written", ["CREATE TABLE t(content)"]);
for (const rowCount of ROW_COUNTS) {
  await createDatabase(node, `d${rowCount}`, ["CREATE TABLE t(content)", makeInsert(rowCount)]);
  files[rowCount] = await exportDatabase(rowCount);
}
const readRows = (rowCount) =>
  postAndDiscard(
    `${node.url}/db/d${rowCount}/v3/pipeline`,
    makePipelineBody(["SELECT * FROM t LIMIT 4000"]),
  );
async function readUntilSuccess(maxAttemptCount) {
  const statuses = [];
  for (; statuses.length < maxAttemptCount; await sleep(1000)) {
    statuses.push((await readRows(4000)).status);
    if (statuses.at(-1) === 200) break;
  }
  return statuses;
}
const initialStatuses = await readUntilSuccess(10);
if (initialStatuses.at(-1) !== 200) throw new Error(`the first read got ${initialStatuses}`);

const scanTable = (name) => runPipeline(node, name, "SELECT sum(length(hex(content))) FROM t");
const operations = [
  exportDatabase,
  readRows,
  (rowCount) => scanTable(`d${rowCount}`),
  (rowCount) => runPipeline(node, "written", makeInsert(Math.min(rowCount, 1300))),
  async (rowCount, clientIndex) => {
    await sendAdmin(node, "POST", `/databases/copy${clientIndex}/import`, files[rowCount]);
    await scanTable(`copy${clientIndex}`);
    await sendAdmin(node, "DELETE", `/databases/copy${clientIndex}?purge=true`);
  },
];
const pickRandom = (values) => values[Math.floor(Math.random() * values.length)];
const endTime = Date.now() + 60000;
await Promise.all(
  Array.from({ length: IS_CONTROL ? 0 : 16 }, async (_, clientIndex) => {
    for (; Date.now() < endTime; await sleep(100))
      await pickRandom(operations)(pickRandom(ROW_COUNTS), clientIndex);
  }),
);
await sleep(Number(process.env.IDLE_MS ?? 10000));
const finalStatuses = await readUntilSuccess(70);
const cacheBytes = /^wakedb_memory_cache_bytes (.*)/m.exec(
  (await sendRequest(`${node.url}/metrics`)).text,
)[1];
reportVerdict(
  finalStatuses.at(-1) !== 200 || finalStatuses.includes(413),
  `alone afterwards, once a second: ${countBy(finalStatuses)}; resident memory ${readMemoryMib(node.pid)} MiB, cache ${cacheBytes} bytes`,
);
