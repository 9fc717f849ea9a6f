// Concurrent exports and verifications must succeed within the smallest memory_limit.
// Bug id: known-05.
import { reportVerdict, sendAdmin, startCluster } from "../support/harness.js";
import { createDatabase, readMemoryMib } from "../support/stress_common.js";

const MEMORY_LIMIT_MIB = 256;
const ROW_COUNT = 25000;
const REQUEST_COUNT = 4;
const [node] = (await startCluster({ memoryLimit: `${MEMORY_LIMIT_MIB}MiB` })).nodes;
await createDatabase(node, "source", [
  "CREATE TABLE t(content)",
  `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < ${ROW_COUNT}) INSERT INTO t SELECT randomblob(4000) FROM n`,
]);
async function exportDatabase() {
  const response = await fetch(`${node.url}/admin/v1/databases/source/export`);
  await response.arrayBuffer();
  return response.status;
}
const verifyDatabase = async () =>
  (await sendAdmin(node, "POST", "/databases/source/verify", {})).status;
const statuses = [];
for (const request of [exportDatabase, verifyDatabase])
  statuses.push(...(await Promise.all(Array.from({ length: REQUEST_COUNT }, request))));
const peakMib = readMemoryMib(node.pid, "VmHWM");
reportVerdict(
  statuses.some((status) => status !== 200) || peakMib > MEMORY_LIMIT_MIB,
  `statuses [${statuses}], peak resident memory ${peakMib} MiB with memory_limit ${MEMORY_LIMIT_MIB} MiB`,
);
