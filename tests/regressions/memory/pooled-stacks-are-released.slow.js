// A burst of deeply nested statements leaves pooled fiber stacks resident. Each thread keeps up to 127 of them, 1 MiB each,
// whatever the memory pressure, so the node refuses large requests, and above 90% every wake, after the load has ended, until it is restarted.
// CONTROL=1 sends the same burst with the same table expressions, but selects from the first instead of the last.
// Bug id: stress-09.
import { IS_CONTROL, reportVerdict, runPipeline, sleep, startCluster } from "../support/harness.js";
import {
  countBy,
  createDatabase,
  makePipelineBody,
  postAndDiscard,
  readMemoryMib,
  startMemoryMonitor,
} from "../support/stress_common.js";

const MEMORY_LIMIT_MIB = 512;
const THREAD_COUNT = 8;
const CLIENT_COUNT = 300;
const DATABASE_COUNT = Number(process.env.DATABASE_COUNT ?? 100);
const LOAD_MS = 40000;
const RECOVERY_TIMEOUT_MS = Number(process.env.RECOVERY_TIMEOUT_MS ?? 60000);
const [node] = (
  await startCluster({
    memoryLimit: `${MEMORY_LIMIT_MIB}MiB`,
    nodeFlags: [`--threads=${THREAD_COUNT}`],
  })
).nodes;
const monitor = startMemoryMonitor(node, 6000);
await createDatabase(node, "bystander", ["CREATE TABLE t(x)"]);
for (let index = 0; index < DATABASE_COUNT; index++)
  await createDatabase(node, `tenant${index}`, ["CREATE TABLE t(x)"]);
const DEPTH = 2000;
const expressions = Array.from(
  { length: DEPTH },
  (_, index) => `,c${index + 1}(x) AS (SELECT x FROM c${index})`,
).join("");
const body = Buffer.from(
  JSON.stringify(
    makePipelineBody([
      "BEGIN",
      `WITH c0(x) AS (SELECT 1)${expressions} SELECT x FROM c${IS_CONTROL ? 0 : DEPTH}`,
    ]),
  ),
);
const statuses = [];
const endTime = Date.now() + LOAD_MS;
await Promise.all(
  Array.from({ length: CLIENT_COUNT }, async (_, index) => {
    for (; Date.now() < endTime; await sleep(1000 * Math.random()))
      statuses.push(
        (await postAndDiscard(`${node.url}/db/tenant${index % DATABASE_COUNT}/v3/pipeline`, body))
          .status,
      );
  }),
);
console.log(`load: ${countBy(statuses)}, peak resident memory ${monitor.peakMib} MiB`);

let response;
for (
  const deadline = Date.now() + RECOVERY_TIMEOUT_MS;
  response?.status !== 200 && Date.now() < deadline;
) {
  await sleep(10000);
  response = await runPipeline(node, "bystander", "SELECT zeroblob(4000000)");
  console.log(
    `resident memory ${readMemoryMib(node.pid)} MiB, bystander: ${response.status} ${response.status === 200 ? "" : response.text}`,
  );
}
reportVerdict(
  response.status !== 200,
  `the idle node holds ${readMemoryMib(node.pid)} of ${MEMORY_LIMIT_MIB} MiB and answers ${response.status}`,
);
