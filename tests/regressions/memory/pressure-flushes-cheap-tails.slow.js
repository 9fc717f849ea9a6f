// L14: sessions hold a node at 80% of memory_limit, and log tails just below 1/8 of it would take it over 90%.
// They change few pages, so they must be flushed before a write or wake is refused. CONTROL=1 writes small values.
// Bug id: core-110.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { readMemoryMib, readMetric, startProbe } from "../support/stress_common.js";

const RESIDENT_MIB = Number(process.env.RESIDENT ?? 410);
const cluster = await ManualCluster.start({ settings: { memory_limit: "512MiB" } });
const node = await cluster.addNode("us-1", "us");
const sessionNames = Array.from({ length: 200 }, (_, index) => `session-${index}`);
const names = Array.from({ length: 20 }, (_, index) => `tenant-${index}`);
for (const name of [...sessionNames, ...names, "sleeping"])
  await cluster.requireAdmin(node, "PUT", `/databases/${name}`, {});
for (const name of names) {
  await cluster.requireSql(node, name, "CREATE TABLE t(id INTEGER PRIMARY KEY, x)");
  startProbe(node, name, "SELECT count(*) FROM t", 200);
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
