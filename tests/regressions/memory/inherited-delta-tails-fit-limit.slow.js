// L14: a survivor at 88% of memory_limit must take over many tails of small deltas within the limit.
// CONTROL=1 omits the memory pressure.
// Bug id: core-111.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { readMemoryMib, startProbe } from "../support/stress_common.js";

const STORE_DELAY_MS = 30;
const MEMORY_LIMIT_MIB = Number(process.env.LIMIT ?? 512);
const RESIDENT_MIB = Number(process.env.RESIDENT ?? 450);
const DATABASE_COUNT = Number(process.env.COUNT ?? 70);
const cluster = await ManualCluster.start({
  settings: { memory_limit: `${MEMORY_LIMIT_MIB}MiB` },
});
const survivor = await cluster.addNode("us-2", "us", { usesProxy: true });
const buildInsert = (rowCount, value) =>
  `WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < ${rowCount}) INSERT INTO t SELECT i, randomblob(1200), ${value} FROM s`;
async function createDatabase(node, name) {
  await cluster.requireAdmin(node, "PUT", `/databases/${name}`, {});
  return cluster.requireSql(node, name, "CREATE TABLE t(id INTEGER PRIMARY KEY, v, x)");
}
const sessionNames = Array.from({ length: 300 }, (_, index) => `session-${index}`);
const names = [];
for (const name of sessionNames) await createDatabase(survivor, name);
// Sessions with temporary tables keep these databases on the survivor, and hold its memory.
for (const name of sessionNames)
  await cluster.requireSql(survivor, name, "CREATE TEMP TABLE u(x)", { keepOpen: true });
for (let index = 0; index < 200; index++) await createDatabase(survivor, `small-${index}`);
const owner = await cluster.addNode("us-1", "us", { settings: { memory_limit: "2GiB" } });
for (let index = 0; names.length < DATABASE_COUNT; index++) {
  const name = `tenant-${index}`;
  if (!(await createDatabase(owner, name)).headers.get("wakedb-served-by").includes("us-1"))
    continue;
  await cluster.requireSql(owner, name, buildInsert(3000, "randomblob(700)"));
  names.push(name);
  startProbe(owner, name, "SELECT 1", 500);
}
await sleep(2000);
for (const name of names)
  await cluster.requireSql(owner, name, "UPDATE t SET v = randomblob(1200) WHERE id % 3 = 0");
for (
  let index = 0;
  !IS_CONTROL && index < 1000 && readMemoryMib(survivor.process.pid) < 432;
  index++
) {
  await cluster.runSql(
    survivor,
    sessionNames[index % 300],
    "CREATE TEMP TABLE u AS SELECT zeroblob(400000)",
    { keepOpen: true },
  );
  if (readMemoryMib(survivor.process.pid) > RESIDENT_MIB - 75) await sleep(15);
}
// Above 85%, only a database that holds little memory gets another connection.
for (
  let index = 0;
  !IS_CONTROL && index < 200 && readMemoryMib(survivor.process.pid) < RESIDENT_MIB;
  index++
) {
  await cluster.runSql(
    survivor,
    `small-${index}`,
    "CREATE TEMP TABLE u AS SELECT zeroblob(100000)",
    { keepOpen: true },
  );
  await sleep(10);
}
await sleep(1000);
const residentMib = readMemoryMib(survivor.process.pid);
const inheritedTailUrls = new Set();
survivor.proxy.intercept = ({ method, url, headers }) => {
  // An inherited tail has 1.2 MB, and the layer of its pages over 3 MB.
  const sizeBytes = Number(headers["content-length"]);
  if (method === "PUT" && url.includes("layers/") && sizeBytes > 1e6 && sizeBytes < 1.5e6)
    inheritedTailUrls.add(url);
  return sleep(STORE_DELAY_MS).then(() => "pass");
};
await cluster.stopNode(owner, "SIGKILL");
const startTime = Date.now();
let refusedCount = 0;
let answeredCount = 0;
await Promise.all(
  names.map(async (name) => {
    let response;
    while (
      (response = await cluster.runSql(survivor, name, "SELECT max(id) FROM t")).status !== 200 &&
      Date.now() - startTime < 180000
    ) {
      refusedCount++;
      await sleep(200);
    }
    if (response.status === 200) answeredCount++;
  }),
);
const peakMib = readMemoryMib(survivor.process.pid, "VmHWM");
if (peakMib === 0) reportVerdict(true, `node ${survivor.id} exited`);
reportVerdict(
  peakMib > MEMORY_LIMIT_MIB || answeredCount < names.length,
  `${answeredCount} takeovers with ${inheritedTailUrls.size} inherited tails took ${Date.now() - startTime} ms at ${residentMib} of ${MEMORY_LIMIT_MIB} MiB (peak ${peakMib}); ${refusedCount} reads were refused`,
);
