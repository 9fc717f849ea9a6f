// Large forwarded writes of one database that wait for its write lock use up the owner's budget for calls from other nodes.
// Every forwarded request of every other database then gets 429. CONTROL=1 sends the large writes to the owner itself.
// Bug id: stress-05.
import { IS_CONTROL, reportVerdict, runPipeline, sleep, startCluster } from "../support/harness.js";
import {
  countBy,
  createDatabase,
  findOwner,
  postAndDiscard,
  readMemoryMib,
  startMemoryMonitor,
  startProbe,
} from "../support/stress_common.js";

const WRITER_COUNT = 24;
const DURATION_MS = 20000;
const cluster = await startCluster({
  nodesPerRegion: 2,
  memoryLimit: "8GiB",
  nodeFlags: ["--preallocate-memory=off", "--balance-placement=false"],
});
for (const node of cluster.nodes) startMemoryMonitor(node, 9000);
await createDatabase(cluster.nodes[0], "tenant", ["CREATE TABLE t(x)"]);
const { owner, other } = await findOwner(cluster, "tenant");
let bystander;
for (let index = 0; !bystander; index++) {
  if (index === 50) throw new Error("no database of 50 was placed on the tenant's owner");
  await createDatabase(owner, `bystander${index}`, ["CREATE TABLE t(x)"]);
  if ((await findOwner(cluster, `bystander${index}`)).owner === owner)
    bystander = `bystander${index}`;
}

// A long transaction of the tenant, such as a migration, holds its write lock.
const endTime = Date.now() + DURATION_MS;
const transaction = (async () => {
  let { baton } = await runPipeline(owner, "tenant", "BEGIN IMMEDIATE", { keepOpen: true });
  for (; Date.now() < endTime; await sleep(1000))
    ({ baton } = await runPipeline(owner, "tenant", "SELECT 1", { baton, keepOpen: true }));
  await runPipeline(owner, "tenant", "COMMIT", { baton });
})();
await sleep(200);
const body = Buffer.from(
  JSON.stringify({
    requests: [
      {
        type: "execute",
        stmt: {
          sql: "INSERT INTO t VALUES (length(?))",
          args: [{ type: "text", value: "x".repeat(30e6) }],
        },
      },
      { type: "close" },
    ],
  }),
);
const statuses = [];
const writers = Array.from({ length: WRITER_COUNT }, async () => {
  for (; Date.now() < endTime; await sleep(1000))
    statuses.push(
      (await postAndDiscard(`${(IS_CONTROL ? owner : other).url}/db/tenant/v3/pipeline`, body))
        .status,
    );
});
const probe = startProbe(other, bystander, "SELECT count(*) FROM t");
await sleep(DURATION_MS);
const result = await probe.stop();
console.log(`resident memory: ${cluster.nodes.map((node) => readMemoryMib(node.pid))} MiB of 8192`);
await Promise.all([transaction, ...writers]);
console.log(`tenant's writes: ${countBy(statuses)}; bystander: ${JSON.stringify(result)}`);
reportVerdict(
  result.failureCount > result.totalCount / 10,
  `${result.failureCount} of ${result.totalCount} forwarded point reads of another database were refused`,
);
