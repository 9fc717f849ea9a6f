// L14, M6: the early flushes of three moved databases stall, because their former bucket refuses PUTs. The tails of
// the healthy bucket must still be flushed. CONTROL=1 has no outage.
// Bug id: core-91.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { readMemoryMib, readMetric, startProbe } from "../support/stress_common.js";

const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const primaryNode = await cluster.addNode("us-1", "us", {
  settings: { memory_limit: "512MiB" },
  usesProxy: true,
});
let hasOutage = false;
// A refused relocation record stands for a copy that has not finished.
primaryNode.proxy.intercept = ({ method, url }) =>
  method === "PUT" && (url.includes("/relocated/") || (hasOutage && url.startsWith("/bucket-eu")))
    ? 503
    : "pass";
const replicaNode = await cluster.addNode("eu-1", "eu", { settings: { memory_limit: "2GiB" } });
const names = Array.from({ length: 150 }, (_, index) => `tenant-${index}`);
for (const name of [...names, "bystander", "sleeping"]) {
  await cluster.requireAdmin(primaryNode, "PUT", `/databases/${name}`, { primary_region: "us" });
  await cluster.requireSql(primaryNode, name, "CREATE TABLE t(id INTEGER PRIMARY KEY, x)");
}
await cluster.requireAdmin(primaryNode, "POST", "/databases/sleeping/sleep", {});
for (const name of names)
  startProbe(replicaNode, name, "/*+ max_staleness_ms=1000 */ SELECT count(*) FROM t", 2000);
for (const name of ["moved-1", "moved-2", "moved-3"]) {
  await cluster.requireAdmin(replicaNode, "PUT", `/databases/${name}`, { primary_region: "eu" });
  await cluster.requireAdmin(replicaNode, "PATCH", `/databases/${name}`, { primary_region: "us" });
  await cluster.requireSql(primaryNode, name, "CREATE TABLE t(id INTEGER PRIMARY KEY, x)");
  for (let index = 0; index < 35; index++)
    await cluster.requireSql(primaryNode, name, "REPLACE INTO t VALUES (1, randomblob(100000))");
  startProbe(replicaNode, name, "/*+ max_staleness_ms=1000 */ SELECT count(*) FROM t", 2000);
}
await sleep(5000);
hasOutage = !IS_CONTROL;

const probe = startProbe(primaryNode, "bystander", "SELECT count(*) FROM t");
let refusedWriteCount = 0;
for (const name of names) {
  for (const response of await Promise.all(
    Array.from({ length: 32 }, () =>
      cluster.runSql(primaryNode, name, "REPLACE INTO t VALUES (1, randomblob(100000))"),
    ),
  ))
    if (response.status !== 200) refusedWriteCount++;
  await sleep(50);
}
const tailMib = (await readMetric(primaryNode, "wakedb_log_tail_bytes")) >> 20;
const residentMib = readMemoryMib(primaryNode.process.pid);
const endTime = Date.now();
while (
  Date.now() - endTime < 25000 &&
  (await cluster.runSql(primaryNode, "sleeping", "SELECT count(*) FROM t")).status !== 200
)
  await sleep(500);
const waitMs = Date.now() - endTime;
const result = await probe.stop();
reportVerdict(
  waitMs > 10000,
  `a wake was refused for ${waitMs} ms after the last write; resident ${residentMib} MiB, log tails ${tailMib} MiB, ` +
    `${refusedWriteCount} refused writes, ${result.failureCount} of ${result.totalCount} bystander reads refused`,
);
