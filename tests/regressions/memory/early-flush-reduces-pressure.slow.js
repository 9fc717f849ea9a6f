// L14: an early flush of a small tail that changes many pages needs far more memory than it frees. Such flushes made
// a node at 75% of memory_limit refuse requests. CONTROL=1 keeps the tails below the 256 KiB of an early flush.
// Bug id: core-92.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { readMemoryMib, readMetric, startProbe } from "../support/stress_common.js";

const RESIDENT_MIB = Number(process.env.RESIDENT ?? 385);
const cluster = await ManualCluster.start({
  settings: { memory_limit: "512MiB", flush_interval: "10m" },
});
const node = await cluster.addNode("us-1", "us", { usesProxy: true });
const sessionNames = Array.from({ length: 200 }, (_, index) => `session-${index}`);
const names = Array.from({ length: 4 }, (_, index) => `tenant-${index}`);
for (const name of [...sessionNames, ...names])
  await cluster.requireAdmin(node, "PUT", `/databases/${name}`, {});
for (const name of names) {
  await cluster.requireSql(
    node,
    name,
    "CREATE TABLE t AS WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 3000) SELECT 1000 v, randomblob(3500) x FROM s",
  );
  await cluster.requireSql(node, name, "SELECT sum(v) FROM t");
  startProbe(node, name, "SELECT sum(v) FROM t", 500);
}
for (let index = 0; index < 3000 && readMemoryMib(node.process.pid) < RESIDENT_MIB; index++) {
  await cluster.runSql(
    node,
    sessionNames[index % 200],
    "CREATE TEMP TABLE u AS SELECT zeroblob(400000)",
    { keepOpen: true },
  );
  if (readMemoryMib(node.process.pid) > 350) await sleep(40);
}
let uploadedBytes = 0;
node.proxy.intercept = ({ method, headers }) => {
  if (method === "PUT") uploadedBytes += Number(headers["content-length"]);
  return sleep(30).then(() => "pass");
};
const endTime = Date.now() + 15000;
let writeCount = 0;
let refusedCount = 0;
let lastError = "";
await Promise.all(
  names.map(async (name) => {
    for (let round = 0; Date.now() < endTime; round++, await sleep(50)) {
      const firstId = (round * 200) % 3000;
      const response = await cluster.runSql(
        node,
        name,
        `UPDATE t SET v = v + 1 WHERE rowid > ${firstId} AND rowid <= ${firstId + (IS_CONTROL ? 2 : 200)}`,
      );
      writeCount++;
      if (response.status !== 200) (refusedCount++, (lastError = response.text));
    }
  }),
);
const peakMib = readMemoryMib(node.process.pid, "VmHWM");
if (peakMib === 0) reportVerdict(true, `node ${node.id} exited`);
// The log takes at most 6 MiB, and each flush of all changed pages 10 MiB.
reportVerdict(
  uploadedBytes > 16 << 20,
  `${refusedCount} of ${writeCount} writes were refused; peak ${peakMib} MiB, log tails ${(await readMetric(node, "wakedb_log_tail_bytes")) >> 10} KiB, uploaded ${uploadedBytes >> 20} MiB ${lastError}`,
);
