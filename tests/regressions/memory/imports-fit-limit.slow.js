// Concurrent imports must succeed within the smallest memory_limit.
// Bug id: known-05.
import { reportVerdict, sleep, startCluster } from "../support/harness.js";
import { createDatabase, readMemoryMib } from "../support/stress_common.js";

const MEMORY_LIMIT_MIB = 256;
const ROW_COUNT = 25000;
const [node] = (await startCluster({ memoryLimit: `${MEMORY_LIMIT_MIB}MiB` })).nodes;
await createDatabase(node, "source", [
  "CREATE TABLE t(content)",
  `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < ${ROW_COUNT}) INSERT INTO t SELECT randomblob(4000) FROM n`,
]);
const exported = await fetch(`${node.url}/admin/v1/databases/source/export`);
if (!exported.ok) throw new Error(`the export returned ${exported.status}`);
const body = await exported.arrayBuffer();
async function importCopy(name) {
  for (let attemptCount = 1; ; attemptCount++) {
    const { status } = await fetch(`${node.url}/admin/v1/databases/${name}/import`, {
      method: "POST",
      body,
    });
    if (status === 201) return;
    if (status !== 429 || attemptCount === 10) return status;
    await sleep(1000);
  }
}
const failures = (await Promise.all(["copy0", "copy1", "copy2", "copy3"].map(importCopy))).filter(
  Boolean,
);
const peakMib = readMemoryMib(node.pid, "VmHWM");
reportVerdict(
  failures.length > 0 || peakMib > MEMORY_LIMIT_MIB,
  `failed imports [${failures}], peak resident memory ${peakMib} MiB with memory_limit ${MEMORY_LIMIT_MIB} MiB`,
);
