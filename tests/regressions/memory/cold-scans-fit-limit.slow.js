// 900 clients of 200 cold databases, a quarter of which scan, must not take a node past the smallest memory_limit.
// Bug id: known-04.
import { reportVerdict, runPipeline, sendAdmin, sleep, startCluster } from "../support/harness.js";
import { createDatabase, readMemoryMib } from "../support/stress_common.js";

const MEMORY_LIMIT_MIB = 256;
const [node] = (await startCluster({ memoryLimit: `${MEMORY_LIMIT_MIB}MiB`, profile: "s3" })).nodes;
await createDatabase(node, "template", [
  "CREATE TABLE t AS WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 30000) SELECT randomblob(1000) AS content FROM n",
]);
await sendAdmin(node, "POST", "/databases/template/sleep", {});
const names = Array.from({ length: 200 }, (_, index) => `fork${index}`);
for (let index = 0; index < names.length; index += 20) {
  await Promise.all(
    names
      .slice(index, index + 20)
      .map((name) => createDatabase(node, name, [], { fork_from: { database: "template" } })),
  );
}
const statements = [
  "SELECT sum(length(hex(content))) FROM t",
  "SELECT length(content) FROM t WHERE rowid = 1",
  "SELECT * FROM t LIMIT 900",
  "UPDATE t SET content = randomblob(1000) WHERE rowid < 400",
];
async function runClient(_, index) {
  for (; ; await sleep(200)) {
    const name = names[Math.floor(Math.random() * names.length)];
    await runPipeline(node, name, statements[index % statements.length]);
  }
}
await Promise.race([sleep(20000), ...Array.from({ length: 900 }, runClient)]);
const peakMib = readMemoryMib(node.pid, "VmHWM");
if (peakMib === 0) reportVerdict(true, `node ${node.id} exited`);
reportVerdict(
  peakMib > MEMORY_LIMIT_MIB,
  `peak resident memory ${peakMib} MiB with memory_limit ${MEMORY_LIMIT_MIB} MiB`,
);
