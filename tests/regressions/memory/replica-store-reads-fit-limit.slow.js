// L14: after a pause, the replicas of 300 databases each read a commit of 3 MB from the store at the same time,
// which must not take their node beyond memory_limit. CONTROL=1 omits the pause.
// Bug id: core-114.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { readMemoryMib, startProbe } from "../support/stress_common.js";

const MEMORY_LIMIT_MIB = 512;
const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const primaryNodes = [];
for (const index of [1, 2, 3])
  primaryNodes.push(
    await cluster.addNode(`us-${index}`, "us", { settings: { memory_limit: "2GiB" } }),
  );
const replicaNode = await cluster.addNode("eu-1", "eu", {
  settings: { memory_limit: `${MEMORY_LIMIT_MIB}MiB` },
});
const names = Array.from({ length: 300 }, (_, index) => `tenant-${index}`);
async function runForEachName(run) {
  const iterator = names.values();
  await Promise.all(
    Array.from({ length: 12 }, async (_, index) => {
      for (const name of iterator) await run(primaryNodes[index % 3], name);
    }),
  );
}
await runForEachName(async (node, name) => {
  await cluster.requireAdmin(node, "PUT", `/databases/${name}`, { primary_region: "us" });
  await cluster.requireSql(node, name, "CREATE TABLE t(id INTEGER PRIMARY KEY, x)");
});
await cluster.requireAdmin(replicaNode, "PUT", "/databases/bystander", { primary_region: "eu" });
for (const name of names) {
  startProbe(replicaNode, name, "/*+ max_staleness_ms=1000 */ SELECT count(*) FROM t", 500);
  await sleep(10);
}
const probe = startProbe(replicaNode, "bystander", "SELECT count(*) FROM sqlite_schema");
await sleep(3000);
if (!IS_CONTROL) replicaNode.process.kill("SIGSTOP");
await runForEachName((node, name) =>
  cluster.runSql(node, name, "INSERT INTO t VALUES (1, randomblob(3000000))"),
);
replicaNode.process.kill("SIGCONT");
await sleep(8000);
const result = await probe.stop();
const peakMib = readMemoryMib(replicaNode.process.pid, "VmHWM");
if (peakMib === 0) reportVerdict(true, `node ${replicaNode.id} exited`);
reportVerdict(
  peakMib > MEMORY_LIMIT_MIB,
  `the replicas' node peaked at ${peakMib} MiB with memory_limit ${MEMORY_LIMIT_MIB} MiB; ${result.failureCount} of ${result.totalCount} bystander reads were refused`,
);
