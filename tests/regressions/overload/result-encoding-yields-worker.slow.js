// Encoding one large TEXT value that is not valid UTF-8 occupies a shared worker thread for seconds, without yielding and
// without counting against the database's CPU share. Peer connections time out, writes of other databases get 504,
// and the healthy node is fenced.
// CONTROL=1 selects the same bytes as a BLOB.
// Bug id: stress-06.
import fs from "node:fs";
import { IS_CONTROL, reportVerdict, startCluster } from "../support/harness.js";
import {
  countBy,
  createDatabase,
  findOwner,
  postAndDiscard,
  startMemoryMonitor,
  startProbe,
} from "../support/stress_common.js";

const DURATION_MS = 20000;
const cluster = await startCluster({
  nodesPerRegion: 2,
  memoryLimit: "4GiB",
  nodeFlags: ["--balance-placement=false", `--threads=${process.env.THREAD_COUNT ?? 2}`],
});
for (const node of cluster.nodes) startMemoryMonitor(node, 8000);
await createDatabase(cluster.nodes[0], "tenant", ["CREATE TABLE t(x)"]);
const { owner, other } = await findOwner(cluster, "tenant");
let bystander;
for (let index = 0; !bystander; index++) {
  if (index === 50) throw new Error("no database of 50 was placed on the tenant's owner");
  await createDatabase(owner, `bystander${index}`, ["CREATE TABLE t(x)"]);
  if ((await findOwner(cluster, `bystander${index}`)).owner === owner)
    bystander = `bystander${index}`;
}
const value = `CAST(randomblob(60000000) AS ${IS_CONTROL ? "BLOB" : "TEXT"})`;
const endTime = Date.now() + DURATION_MS;
const statuses = [];
const probes = Array.from({ length: 8 }, () =>
  startProbe(other, bystander, "INSERT INTO t VALUES (1)", 20),
);
while (Date.now() < endTime) {
  statuses.push(
    (
      await postAndDiscard(`${owner.url}/db/tenant/v3/cursor`, {
        batch: { steps: [{ stmt: { sql: `SELECT ${value}, ${value}` } }] },
      })
    ).status,
  );
}
const results = await Promise.all(probes.map((probe) => probe.stop()));
const sum = (getValue) => results.reduce((total, result) => total + (getValue(result) ?? 0), 0);
const maxLatencyMs = Math.max(...results.map((result) => result.maxLatencyMs));
console.log(
  `tenant: ${countBy(statuses)}; bystander: ${sum((result) => result.counts[504])} with 504, error ${results.find((result) => result.lastError)?.lastError}`,
);
const wasFenced = fs.readFileSync(owner.log, "utf8").includes("stream_fenced");
reportVerdict(
  wasFenced || sum((result) => result.failureCount) > 0,
  `the node was ${wasFenced ? "" : "not "}fenced; ` +
    `${sum((result) => result.failureCount)} of ${sum((result) => result.totalCount)} writes of another database failed, maximum latency ${maxLatencyMs} ms`,
);
