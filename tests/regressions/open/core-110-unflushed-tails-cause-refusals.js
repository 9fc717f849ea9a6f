// L14: sessions hold a node at 80% of memory_limit, and log tails just below 1/8 of it take it over 90%. A flush
// would free them cheaply, but none starts, so writes and wakes are refused. CONTROL=1 writes small values.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { readMemoryMib, readMetric, startProbe } from "../support/stress_common.js";

const RESIDENT_MIB = Number(process.env.RESIDENT ?? 410);
// The runner's timeout of 900 s would be a harness error.
setTimeout(() => reportVerdict(false, "not reproduced within 300 s"), 300000);
const cluster = await ManualCluster.start({ settings: { memory_limit: "512MiB" } });
const node = await cluster.addNode("us-1", "us");
const sessionNames = Array.from({ length: 200 }, (_, index) => `session-${index}`);
const names = Array.from({ length: 20 }, (_, index) => `tenant-${index}`);
try {
  for (const name of [...sessionNames, ...names, "sleeping"])
    await cluster.requireAdmin(node, "PUT", `/databases/${name}`, {});
  for (const name of names) {
    await cluster.requireSql(node, name, "CREATE TABLE t(id INTEGER PRIMARY KEY, x)");
    startProbe(node, name, "SELECT count(*) FROM t", 200);
  }
} catch (error) {
  // On a loaded machine, a request of the setup can be refused or time out.
  reportVerdict(false, `not reproduced, because the setup failed: ${error.message}`);
}
for (let index = 0; index < 3000 && readMemoryMib(node.process.pid) < RESIDENT_MIB; index++) {
  await cluster.runSql(
    node,
    sessionNames[index % 200],
    "CREATE TEMP TABLE u AS SELECT zeroblob(400000)",
    { keepOpen: true },
  );
  if (readMemoryMib(node.process.pid) > 350) await sleep(30);
}
const initialMib = readMemoryMib(node.process.pid);
let refusedCount = 0;
for (let round = 0; round < 31; round++, await sleep(150))
  for (const response of await Promise.all(
    names.map((name) =>
      cluster.runSql(
        node,
        name,
        `REPLACE INTO t VALUES (1, randomblob(${IS_CONTROL ? 100 : 100000}))`,
      ),
    ),
  ))
    if (response.status !== 200) refusedCount++;
const endTime = Date.now();
while (
  Date.now() - endTime < 15000 &&
  (await cluster.runSql(node, "sleeping", "SELECT count(*) FROM sqlite_schema")).status !== 200
)
  await sleep(500);
const waitMs = Date.now() - endTime;
reportVerdict(
  waitMs > 10000 || refusedCount > 10,
  `a wake was refused for ${waitMs} ms; resident ${initialMib} MiB before and ${readMemoryMib(node.process.pid)} MiB after, log tails ${(await readMetric(node, "wakedb_log_tail_bytes")) >> 20} MiB, ${refusedCount} refused writes`,
);
