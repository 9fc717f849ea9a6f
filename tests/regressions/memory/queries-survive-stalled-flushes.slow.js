// X5, L14: the bucket refuses PUTs while idle databases with log tails go to sleep. Their stalled
// flushes take the node to 90% of memory_limit, so it refuses reads of an awake database, which need
// no store. MODE=layers refuses only layer PUTs. The control refuses nothing.
// Bug id: core-40.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { readMemoryMib, startProbe } from "../support/stress_common.js";

const MEMORY_LIMIT_MIB = Number(process.env.LIMIT ?? 256);
const cluster = await ManualCluster.start();
const node = await cluster.addNode("us-1", "us", {
  usesProxy: true,
  settings: { memory_limit: `${MEMORY_LIMIT_MIB}MiB` },
});
// The setup can briefly reach 85% of memory_limit. A write that gets 429 has no effect.
async function writeTail(name) {
  const sql = "CREATE TABLE t AS SELECT randomblob(3000000)";
  for (const deadline = Date.now() + 60000; ; await sleep(100)) {
    const { status, text } = await cluster.runSql(node, name, sql);
    if (status === 200) return;
    if (status !== 429 || Date.now() > deadline)
      throw new Error(`SQL on ${name}: ${status} ${text}`);
  }
}
await cluster.requireAdmin(node, "PUT", "/databases/active");
await cluster.requireSql(node, "active", "CREATE TABLE t(x)");
for (let index = 0; index < Math.floor(MEMORY_LIMIT_MIB / 10); ++index) {
  await cluster.requireAdmin(node, "PUT", `/databases/shop${index}`);
  await writeTail(`shop${index}`);
}
const initialMib = readMemoryMib(node.process.pid);
const keyPart = process.env.MODE === "layers" ? "/layers/" : "/";
node.proxy.intercept = ({ method, url }) =>
  !IS_CONTROL && method === "PUT" && url.includes(keyPart) ? 503 : "pass";
const probes = ["SELECT count(*) FROM t", "SELECT randomblob(2000000)"].map((sql) =>
  startProbe(node, "active", sql, 1000),
);
await sleep(Number(process.env.DURATION_MS ?? 55000));
const [small, large] = await Promise.all(probes.map((probe) => probe.stop()));
reportVerdict(
  small.failureCount + large.failureCount > 5,
  `${initialMib} MiB resident before and ${readMemoryMib(node.process.pid)} MiB after; small reads: ${JSON.stringify(small.counts)}; 2 MB reads: ${JSON.stringify(large.counts)}`,
);
