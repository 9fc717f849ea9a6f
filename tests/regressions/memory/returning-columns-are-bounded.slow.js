// One pipeline of writes that change no row makes a node allocate memory without a bound.
// CONTROL=1 sends the same columns from a SELECT, which the result limit covers.
// Bug id: stress-01.
import { IS_CONTROL, reportVerdict, runPipeline, sleep, startCluster } from "../support/harness.js";
import {
  createDatabase,
  makePipelineBody,
  postAndDiscard,
  startMemoryMonitor,
} from "../support/stress_common.js";

const MEMORY_LIMIT_MIB = 2048;
const STATEMENT_COUNT = 5000;
const [node] = (await startCluster({ memoryLimit: `${MEMORY_LIMIT_MIB}MiB` })).nodes;
const columns = Array.from({ length: 100 }, (_, index) => `c${index}_${"x".repeat(10000)}`);
await createDatabase(node, "tenant", [`CREATE TABLE t(${columns})`]);
await createDatabase(node, "bystander", ["CREATE TABLE t(x)"]);
const monitor = startMemoryMonitor(node, 2 * MEMORY_LIMIT_MIB);

const sql = IS_CONTROL ? "SELECT * FROM t WHERE 0" : "DELETE FROM t WHERE 0 RETURNING *";
const body = JSON.stringify(makePipelineBody(Array(STATEMENT_COUNT).fill(sql)));
const startTime = Date.now();
const response = await postAndDiscard(`${node.url}/db/tenant/v3/pipeline`, body);
await sleep(100);
console.log(
  `request of ${body.length} bytes: status ${response.status}, ${response.sizeBytes} bytes after ${Date.now() - startTime} ms`,
);
console.log(
  `bystander afterwards: status ${(await runPipeline(node, "bystander", "SELECT 1")).status}`,
);
reportVerdict(
  monitor.peakMib > MEMORY_LIMIT_MIB,
  `peak resident memory ${monitor.peakMib} MiB with memory_limit ${MEMORY_LIMIT_MIB} MiB${monitor.wasKilled ? ", still growing when the script killed the node" : ""}`,
);
