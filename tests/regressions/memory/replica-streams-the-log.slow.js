// A replica that loses its primary follows the store, and reads every retained log segment of the primary's node into memory,
// including those of other databases. CONTROL=1 omits the pause of the primary's node.
// Bug id: stress-14.
import { IS_CONTROL, reportVerdict, runPipeline, sleep, startCluster } from "../support/harness.js";
import { createDatabase, startMemoryMonitor, startProbe } from "../support/stress_common.js";

const MEMORY_LIMIT_MIB = 512;
const WRITE_COUNT = 500;
const [primaryNode, replicaNode] = (
  await startCluster({ regions: "us,eu", memoryLimit: `${MEMORY_LIMIT_MIB}MiB` })
).nodes;
const monitor = startMemoryMonitor(replicaNode, 5000);
await createDatabase(primaryNode, "busy", ["CREATE TABLE t(id INTEGER PRIMARY KEY, x)"], {
  primary_region: "us",
});
// Its unflushed commit retains the node's log for 45 to 60 s.
await createDatabase(primaryNode, "quiet", ["CREATE TABLE t(x)"], { primary_region: "us" });
await createDatabase(replicaNode, "bystander", ["CREATE TABLE t(x)"], { primary_region: "eu" });
const replicaProbe = startProbe(
  replicaNode,
  "quiet",
  "/*+ max_staleness_ms=1000 */ SELECT count(*) FROM t",
);
const probe = startProbe(replicaNode, "bystander", "SELECT count(*) FROM t");
for (let count = 0; count < WRITE_COUNT; count++)
  await runPipeline(primaryNode, "busy", "REPLACE INTO t VALUES (1, randomblob(2000000))");
console.log(`the replica's node has peaked at ${monitor.peakMib} MiB so far`);

if (!IS_CONTROL) process.kill(primaryNode.pid, "SIGSTOP");
await sleep(5000);
process.kill(primaryNode.pid, "SIGCONT");
await sleep(5000);
await replicaProbe.stop();
console.log(`a database of the replica's region: ${JSON.stringify(await probe.stop())}`);
reportVerdict(
  monitor.peakMib > MEMORY_LIMIT_MIB,
  `the replica's node peaked at ${monitor.peakMib} MiB with memory_limit ${MEMORY_LIMIT_MIB} MiB`,
);
