// Many concurrent exports of 3 MB must succeed or get 429, within the smallest memory_limit.
// Bug id: known-05.
import { reportVerdict, startCluster } from "../support/harness.js";
import { countBy, createDatabase, readMemoryMib } from "../support/stress_common.js";

const MEMORY_LIMIT_MIB = 256;
const [node] = (await startCluster({ memoryLimit: `${MEMORY_LIMIT_MIB}MiB`, profile: "s3" })).nodes;
await createDatabase(node, "source", ["CREATE TABLE t AS SELECT randomblob(3000000)"]);
async function exportDatabase() {
  const response = await fetch(`${node.url}/admin/v1/databases/source/export`);
  await response.arrayBuffer();
  return response.status;
}
const firstStatus = await exportDatabase();
const statuses = await Promise.all(Array.from({ length: 100 }, exportDatabase));
const peakMib = readMemoryMib(node.pid, "VmHWM");
reportVerdict(
  firstStatus !== 200 ||
    statuses.some((status) => status !== 200 && status !== 429) ||
    peakMib > MEMORY_LIMIT_MIB,
  `statuses ${countBy(statuses)}, peak resident memory ${peakMib} MiB with memory_limit ${MEMORY_LIMIT_MIB} MiB`,
);
