// Sixty databases with log tails of 1.5 MB sleep at once. Their flushes must not take a node past the smallest
// memory_limit. CONTROL=1 writes 1 kB to each.
// Bug id: known-04.
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sendAdmin,
  startCluster,
  waitUntil,
} from "../support/harness.js";
import { countBy, createDatabase, readMemoryMib } from "../support/stress_common.js";

const MEMORY_LIMIT_MIB = 256;
const [node] = (await startCluster({ memoryLimit: `${MEMORY_LIMIT_MIB}MiB`, profile: "s3" })).nodes;
const names = Array.from({ length: 60 }, (_, index) => `shop${index}`);
await Promise.all(names.map((name) => createDatabase(node, name)));
const sql = `CREATE TABLE IF NOT EXISTS t AS SELECT randomblob(${IS_CONTROL ? 1000 : 1500000})`;
for (const name of names) {
  await waitUntil(
    async () => (await runPipeline(node, name, sql)).status === 200,
    60000,
    "the write succeeds",
  );
}
const initialPeakMib = readMemoryMib(node.pid, "VmHWM");
const sleeps = names.map((name) => sendAdmin(node, "POST", `/databases/${name}/sleep`, {}));
const statuses = (await Promise.all(sleeps)).map(({ status }) => status);
const peakMib = readMemoryMib(node.pid, "VmHWM");
reportVerdict(
  peakMib > MEMORY_LIMIT_MIB || statuses.some((status) => status !== 200),
  `sleeps: ${countBy(statuses)}; peak resident memory ${initialPeakMib} MiB before and ${peakMib} MiB after them`,
);
