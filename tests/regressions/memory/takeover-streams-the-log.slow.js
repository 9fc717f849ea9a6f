// A takeover reads every retained log segment of the failed node into memory, without a reservation or a limit in bytes.
// One small unflushed commit retains up to a minute of all databases' segments. CONTROL=1 omits that commit.
// KILL_AT_LIMIT=1 kills a node that passes memory_limit, as a cgroup would, and restarts it, three times.
// Bug id: stress-12.
import {
  IS_CONTROL,
  reportVerdict,
  restartNode,
  runPipeline,
  sleep,
  startCluster,
} from "../support/harness.js";
import {
  createDatabase,
  findOwner,
  readMemoryMib,
  startMemoryMonitor,
  startProbe,
} from "../support/stress_common.js";

const MEMORY_LIMIT_MIB = 1024;
const VALUE_BYTES = 2e6;
const WRITE_COUNT = 1000;
const LOAD_MS = 35000;
const KILL_MIB = process.env.KILL_AT_LIMIT ? MEMORY_LIMIT_MIB : 6000;
const cluster = await startCluster({
  nodesPerRegion: 2,
  memoryLimit: `${MEMORY_LIMIT_MIB}MiB`,
  nodeFlags: ["--balance-placement=false"],
});
await createDatabase(cluster.nodes[0], "busy");
const { owner, other: survivor } = await findOwner(cluster, "busy");
async function createDatabaseOn(node, prefix) {
  for (let index = 0; index < 50; index++) {
    await createDatabase(node, `${prefix}${index}`);
    if ((await findOwner(cluster, `${prefix}${index}`)).owner === node) return `${prefix}${index}`;
  }
  throw new Error(`no database of 50 was placed on ${node.id}`);
}
const quiet = await createDatabaseOn(owner, "quiet");
const bystander = await createDatabaseOn(survivor, "bystander");
const quietProbe = startProbe(owner, quiet, "SELECT 1", 1000);
const bystanderKeepAlive = startProbe(survivor, bystander, "SELECT 1", 1000);
if (!IS_CONTROL) await runPipeline(owner, quiet, "CREATE TABLE t(x)");

// 57 MB/s of values of 2 MB.
await runPipeline(owner, "busy", "CREATE TABLE t(id INTEGER PRIMARY KEY, x)");
const startTime = Date.now();
let writeCount = 0;
await Promise.all(
  Array.from({ length: 4 }, async () => {
    while (writeCount < WRITE_COUNT && Date.now() - startTime < LOAD_MS + 5000) {
      await sleep(Math.max(0, startTime + (LOAD_MS * writeCount++) / WRITE_COUNT - Date.now()));
      await runPipeline(owner, "busy", `REPLACE INTO t VALUES (1, randomblob(${VALUE_BYTES}))`);
    }
  }),
);
await Promise.all([quietProbe.stop(), bystanderKeepAlive.stop()]);
console.log(
  `${writeCount} writes in ${Date.now() - startTime} ms; peak resident memory so far: owner ${readMemoryMib(owner.pid, "VmHWM")} MiB, survivor ${readMemoryMib(survivor.pid, "VmHWM")} MiB`,
);

process.kill(owner.pid, "SIGKILL");
let peakMib = 0;
for (let round = 0; round < 4; round++) {
  const monitor = startMemoryMonitor(survivor, KILL_MIB);
  const probes = ["busy", bystander].map((database) =>
    startProbe(survivor, database, "SELECT 1", 200),
  );
  for (
    const deadline = Date.now() + Number(process.env.OBSERVATION_MS ?? 20000);
    Date.now() < deadline && !monitor.wasKilled;
  )
    await sleep(100);
  const [busyResult, bystanderResult] = await Promise.all(probes.map((probe) => probe.stop()));
  peakMib = Math.max(peakMib, monitor.peakMib);
  console.log(
    `survivor ${monitor.wasKilled ? "killed at" : "peaked at"} ${monitor.peakMib} MiB; the failed node's database: ${JSON.stringify(busyResult.counts)}; ` +
      `the survivor's own database: ${JSON.stringify(bystanderResult.counts)} ${bystanderResult.lastError}`,
  );
  if (!monitor.wasKilled || round === 3) break;
  await sleep(1000);
  await restartNode(survivor);
}
reportVerdict(
  peakMib > MEMORY_LIMIT_MIB,
  `the survivor's peak resident memory was ${peakMib} MiB with memory_limit ${MEMORY_LIMIT_MIB} MiB`,
);
