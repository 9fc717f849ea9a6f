// After its primary has changed, a concurrent transaction on a replica gets no block of rowids, and asks again three
// times for every row that it inserts. CONTROL=1 keeps the primary.
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sleep,
  startCluster,
  waitUntil,
} from "../support/harness.js";
import { createDatabase, makeSequence, requireSql, Stream } from "../support/txn_streams.js";

const RTT_MS = 120;
const ROW_COUNT = 100;
// With doubling blocks, the insert needs about six round trips.
const MAX_INSERT_MS = 100 * RTT_MS;
const { nodes } = await startCluster({
  regions: "us,eu",
  nodesPerRegion: 2,
  rttMs: RTT_MS,
  memoryLimit: "1GiB",
});
const usNodes = nodes.filter(({ region }) => region === "us");
const euNode = nodes.find(({ region }) => region === "eu");
const getServedBy = (response) => response.headers.get("wakedb-served-by") ?? "";

await createDatabase(usNodes[0], "shop");
const schema = makeSequence(
  "CREATE TABLE item (id INTEGER PRIMARY KEY, name); CREATE TABLE visit (page)",
);
const created = await runPipeline(usNodes[0], "shop", schema);
const primary = usNodes.find(({ id }) => getServedBy(created).includes(id));
const survivor = usNodes.find((node) => node !== primary);

const QUERY = "SELECT count(*) FROM item";
let stream;
await waitUntil(
  async () => {
    await stream?.sendRequests("ROLLBACK", /* keepOpen= */ false);
    stream = new Stream(euNode, "shop");
    return getServedBy(await stream.sendRequests(["BEGIN CONCURRENT", QUERY])).includes("replica");
  },
  30000,
  "a transaction runs on the replica",
);
await requireSql(survivor, "shop", "INSERT INTO visit VALUES ('home')");
// As in a rolling restart. Meanwhile the transaction reads, and another client writes.
if (!IS_CONTROL) process.kill(primary.pid, "SIGTERM");
for (const endTime = Date.now() + 8000; Date.now() < endTime; await sleep(300)) {
  await Promise.all([
    stream.requireRequests(QUERY),
    runPipeline(survivor, "shop", "INSERT INTO visit VALUES ('home')", { timeoutMs: 3000 }),
  ]);
}

const startTime = Date.now();
const insert = await stream.sendRequests(
  `INSERT INTO item (name) SELECT value FROM generate_series(1, ${ROW_COUNT})`,
);
const durationMs = Date.now() - startTime;
reportVerdict(
  durationMs > MAX_INSERT_MS,
  `inserting ${ROW_COUNT} rows took ${durationMs} ms, ${(durationMs / RTT_MS).toFixed(0)} round trips ` +
    `(status ${insert.status}, ${getServedBy(insert)})`,
);
