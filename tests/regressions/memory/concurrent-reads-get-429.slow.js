// A read of 16 MB that succeeds alone on a node with 256 MiB must get 429, never 413, beside
// concurrent reads of other databases. CONTROL=1 runs one reader instead of four.
// Bug id: stress-19.
import { IS_CONTROL, reportVerdict, sleep, startCluster } from "../support/harness.js";
import {
  countBy,
  createDatabase,
  makePipelineBody,
  postAndDiscard,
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
const endTime = Date.now() + 60000;
await Promise.all(
  DATABASE_NAMES.slice(0, IS_CONTROL ? 1 : undefined).map(async (name) => {
    for (; Date.now() < endTime && !loadStatuses.includes(413); await sleep(Math.random() * 700))
      loadStatuses.push((await readTable(name)).status);
  }),
);
reportVerdict(
  loadStatuses.includes(413),
  `alone: ${initialStatuses}; under load: ${countBy(loadStatuses)}`,
);
