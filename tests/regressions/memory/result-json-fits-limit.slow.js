// Concurrent SELECTs whose results are within max_result_bytes take a node far beyond memory_limit.
// CONTROL=1 selects the same number of result bytes as text, whose JSON is no larger than the value.
// Bug id: stress-02.
import { IS_CONTROL, reportVerdict, sleep, startCluster } from "../support/harness.js";
import {
  countBy,
  createDatabase,
  makePipelineBody,
  MIB,
  postAndDiscard,
  startMemoryMonitor,
  startProbe,
} from "../support/stress_common.js";

const MEMORY_LIMIT_MIB = 2048;
const CLIENT_COUNT = Number(process.env.CLIENT_COUNT ?? 10);
const [node] = (await startCluster({ memoryLimit: `${MEMORY_LIMIT_MIB}MiB` })).nodes;
// A table of about 20 MB with an id and 20 flags per row.
const flags = Array.from({ length: 20 }, (_, index) => `flag${index}`);
const fill = (rowCount, values) =>
  `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < ${rowCount}) INSERT INTO t SELECT i, ${values} FROM n`;
await createDatabase(
  node,
  "tenant",
  IS_CONTROL
    ? ["CREATE TABLE t(id INTEGER PRIMARY KEY, body TEXT)", fill(30000, "hex(randomblob(500))")]
    : [
        `CREATE TABLE t(id INTEGER PRIMARY KEY, ${flags})`,
        fill(
          700000,
          flags.map((_, index) => `(i >> ${index}) & 1`),
        ),
      ],
);
await createDatabase(node, "bystander", ["CREATE TABLE t(x)"]);
const monitor = startMemoryMonitor(node, 4 * MEMORY_LIMIT_MIB);
const probe = startProbe(node, "bystander", "SELECT count(*) FROM t");

const responses = await Promise.all(
  Array.from({ length: CLIENT_COUNT }, () =>
    postAndDiscard(`${node.url}/db/tenant/v3/pipeline`, makePipelineBody(["SELECT * FROM t"])),
  ),
);
await sleep(100);
console.log(
  `statuses ${countBy(responses.map(({ status }) => status))}, largest response ${Math.round(Math.max(...responses.map(({ sizeBytes }) => sizeBytes)) / MIB)} MiB`,
);
console.log("bystander:", JSON.stringify(await probe.stop()));
reportVerdict(
  monitor.peakMib > MEMORY_LIMIT_MIB,
  `peak resident memory ${monitor.peakMib} MiB with memory_limit ${MEMORY_LIMIT_MIB} MiB and ${CLIENT_COUNT} clients${monitor.wasKilled ? "; the script killed the node" : ""}`,
);
