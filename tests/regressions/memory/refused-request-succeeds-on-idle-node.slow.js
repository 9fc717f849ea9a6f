// On an otherwise idle node, the retries of a request that is refused for memory must end in its
// result, or in 413 if it can never fit.
// Bug id: known-05.
import { reportVerdict, sleep, startCluster } from "../support/harness.js";
import {
  createDatabase,
  makePipelineBody,
  postAndDiscard,
  readMemoryMib,
} from "../support/stress_common.js";

const MEMORY_LIMIT_MIB = 256;
const MAX_ATTEMPT_COUNT = 20;
const [node] = (await startCluster({ memoryLimit: `${MEMORY_LIMIT_MIB}MiB` })).nodes;
const formatSeries = (rowCount) =>
  `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < ${rowCount})`;
await createDatabase(node, "shop", [
  "CREATE TABLE t(content)",
  `${formatSeries(25000)} INSERT INTO t SELECT randomblob(4000) FROM n`,
]);
const cases = [
  { sql: "VACUUM", expectedStatus: 200 },
  { sql: "SELECT * FROM t LIMIT 3000", expectedStatus: 200 },
  { sql: `SELECT length(max(${Array(4).fill("randomblob(55000000)")}))`, expectedStatus: 413 },
];
const outcomes = [];
let hasFailed = false;
for (const { sql, expectedStatus } of cases) {
  const statuses = [];
  for (; statuses.length < MAX_ATTEMPT_COUNT; await sleep(1000)) {
    const response = await postAndDiscard(
      `${node.url}/db/shop/v3/pipeline`,
      makePipelineBody([sql]),
    );
    statuses.push(response.head.includes('"type":"error"') ? response.head : response.status);
    if (response.status !== 429) break;
  }
  hasFailed ||= statuses.at(-1) !== expectedStatus;
  outcomes.push(`${sql}: ${statuses}`);
}
const peakMib = readMemoryMib(node.pid, "VmHWM");
reportVerdict(
  hasFailed || peakMib > MEMORY_LIMIT_MIB,
  `${outcomes.join("; ")}; peak resident memory ${peakMib} MiB with memory_limit ${MEMORY_LIMIT_MIB} MiB`,
);
