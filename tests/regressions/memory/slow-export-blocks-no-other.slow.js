// On a node whose cache is full, one slow export must not block the verification of another
// database. CONTROL=1 starts no export.
// Bug id: stress-20.
import http from "node:http";
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sendAdmin,
  sleep,
  startCluster,
} from "../support/harness.js";
import { createDatabase, readMemoryMib } from "../support/stress_common.js";

const MEMORY_LIMIT_MIB = Number(process.env.MEMORY_LIMIT_MIB ?? 512);
const DOWNLOAD_BYTES_PER_MS = 400;
const [node] = (await startCluster({ memoryLimit: `${MEMORY_LIMIT_MIB}MiB` })).nodes;
const names = Array.from({ length: Math.ceil(MEMORY_LIMIT_MIB / 57) }, (_, index) => `d${index}`);
for (const name of names) {
  await createDatabase(node, name, [
    "CREATE TABLE t(content)",
    `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 10000)
     INSERT INTO t SELECT randomblob(4000) FROM n`,
  ]);
}
async function scanDatabases() {
  for (const name of names)
    await runPipeline(node, name, "SELECT sum(length(hex(content))) FROM t");
}
await scanDatabases();
await scanDatabases();
(async () => {
  for (; ; await sleep(3000)) await scanDatabases();
})();
if (!IS_CONTROL) {
  http.get(`${node.url}/admin/v1/databases/d0/export`, async (response) => {
    for await (const chunk of response) await sleep(chunk.length / DOWNLOAD_BYTES_PER_MS);
  });
}
await sleep(2000);
const startTime = Date.now();
const { status } = await sendAdmin(node, "POST", "/databases/d1/verify", {}, { timeoutMs: 100000 });
const elapsedMs = Date.now() - startTime;
reportVerdict(
  status !== 200 || elapsedMs > 30000,
  `verification: ${status} after ${elapsedMs} ms; resident memory ${readMemoryMib(node.pid)} of ${MEMORY_LIMIT_MIB} MiB`,
);
