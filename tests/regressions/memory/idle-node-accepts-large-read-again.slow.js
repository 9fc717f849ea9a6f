// A read of 16 MB that succeeds on a node with 256 MiB must succeed again once concurrent reads of
// other databases have ended. CONTROL=1 runs one reader instead of four.
// Bug id: stress-18.
import { IS_CONTROL, reportVerdict, sleep, startCluster } from "../support/harness.js";
import {
  countBy,
  createDatabase,
  makePipelineBody,
  postAndDiscard,
  readMemoryMib,
} from "../support/stress_common.js";

const DATABASE_NAMES = ["a", "b", "c", "d"];
const [node] = (await startCluster({ memoryLimit: "256MiB" })).nodes;
for (const name of DATABASE_NAMES) {
  await createDatabase(node, name, [
    "CREATE TABLE t(content)",
    `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 4000)
     INSERT INTO t SELECT hex(randomblob(2000)) FROM n`,
  ]);
}
const readTable = (name) =>
  postAndDiscard(`${node.url}/db/${name}/v3/pipeline`, makePipelineBody(["SELECT * FROM t"]));
async function readUntilDecided(maxAttemptCount) {
  const statuses = [];
  for (; statuses.length < maxAttemptCount; await sleep(1000)) {
    statuses.push((await readTable("a")).status);
    if (statuses.at(-1) !== 429) break;
  }
  return statuses;
}
const initialStatuses = await readUntilDecided(10);
if (initialStatuses.at(-1) !== 200) throw new Error(`the first read got ${initialStatuses}`);

const loadStatuses = [];
const endTime = Date.now() + 25000;
await Promise.all(
  DATABASE_NAMES.slice(0, IS_CONTROL ? 1 : undefined).map(async (name) => {
    for (; Date.now() < endTime; await sleep(Math.random() * 700))
      loadStatuses.push((await readTable(name)).status);
  }),
);
await sleep(Number(process.env.IDLE_MS ?? 0));
const finalStatuses = await readUntilDecided(40);
reportVerdict(
  finalStatuses.at(-1) !== 200,
  `under load: ${countBy(loadStatuses)}; alone afterwards, once a second: ${countBy(finalStatuses)}; resident memory ${readMemoryMib(node.pid)} MiB`,
);
