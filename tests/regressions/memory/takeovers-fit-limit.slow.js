// L14: takeovers check no memory, and each keeps its inherited tail resident. After a crash, the survivor's own
// tails and those of the failed node together exceed memory_limit. CONTROL=1 drains the node instead of killing it.
// Bug id: core-73.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { readMemoryMib, readMetric, startProbe } from "../support/stress_common.js";

const MEMORY_LIMIT_MIB = Number(process.env.LIMIT ?? 1024);
const cluster = await ManualCluster.start({
  regions: ["us", "eu"],
  settings: { memory_limit: `${MEMORY_LIMIT_MIB}MiB` },
});
const nodes = [await cluster.addNode("us-1", "us"), await cluster.addNode("us-2", "us")];
const replicaNode = await cluster.addNode("eu-1", "eu", { settings: { memory_limit: "4GiB" } });
const [failingNode, survivor] = nodes;
const names = Array.from({ length: MEMORY_LIMIT_MIB / 3 }, (_, index) => `tenant-${index}`);
async function runForEachName(run) {
  const iterator = names.values();
  await Promise.all(
    Array.from({ length: 4 }, async (_, index) => {
      for (const name of iterator) await run(nodes[index % 2], name);
    }),
  );
}
await runForEachName(async (node, name) => {
  await cluster.requireAdmin(node, "PUT", `/databases/${name}`, {});
  await cluster.requireSql(node, name, "CREATE TABLE t(id INTEGER PRIMARY KEY, x)");
});
const probes = [];
for (const name of names) {
  probes.push(
    startProbe(replicaNode, name, "/*+ max_staleness_ms=1000 */ SELECT max(id) FROM t", 2000),
  );
  await sleep(3);
}
await runForEachName((node, name) =>
  cluster.runSql(
    node,
    name,
    `WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 25000) INSERT INTO t SELECT i, randomblob(130) FROM s`,
  ),
);
await sleep(1000);
for (const node of nodes)
  console.log(
    `${node.id}: peak ${readMemoryMib(node.process.pid, "VmHWM")} MiB, log tails ${(await readMetric(node, "wakedb_log_tail_bytes")) >> 20} MiB`,
  );
await cluster.stopNode(failingNode, IS_CONTROL ? "SIGTERM" : "SIGKILL");
await Promise.all(names.map((name) => cluster.runSql(survivor, name, "SELECT max(id) FROM t")));
await sleep(8000);
const refusedCount = probes.reduce((sum, probe) => sum + probe.result.failureCount, 0);
const peakMib = readMemoryMib(survivor.process.pid, "VmHWM");
if (peakMib === 0) reportVerdict(true, `node ${survivor.id} exited`);
reportVerdict(
  peakMib > MEMORY_LIMIT_MIB,
  `the survivor peaked at ${peakMib} MiB with memory_limit ${MEMORY_LIMIT_MIB} MiB; ${refusedCount} reads failed`,
);
