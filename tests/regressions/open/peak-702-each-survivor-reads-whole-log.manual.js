// After a node's crash, each survivor that takes over one of its databases reads its whole log.
// CONTROL=1 has one survivor.
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  startCluster,
  waitUntil,
} from "../support/harness.js";
import { createDatabase, runWithoutErrors } from "../support/sql_requests.js";

const NODE_COUNT = IS_CONTROL ? 2 : 6;
const MAX_READ_FACTOR = 2.5;
const cluster = await startCluster({ nodesPerRegion: NODE_COUNT });
const [survivor] = cluster.nodes;
const readLogCounters = async () =>
  (await (await fetch(`${cluster.store.url}/_stats`)).json()).kinds.log;

const databases = Array.from({ length: 120 }, (_, index) => `db${index}`);
for (const database of databases) {
  await createDatabase(survivor, database);
  await runWithoutErrors(survivor, database, ["CREATE TABLE t(a)"]);
}
const INSERT = "INSERT INTO t VALUES (randomblob(40000))";
for (const database of databases) await runWithoutErrors(survivor, database, [INSERT, INSERT]);

const before = await readLogCounters();
process.kill(cluster.nodes.at(-1).pid, "SIGKILL");
await Promise.all(
  databases.map((database) =>
    waitUntil(
      async () => (await runPipeline(survivor, database, "SELECT count(*) FROM t")).status === 200,
      60000,
      `${database} answers`,
    ),
  ),
);
const readBytes = (await readLogCounters()).get_bytes - before.get_bytes;
const factor = readBytes / (before.put_bytes / NODE_COUNT);
reportVerdict(
  factor > MAX_READ_FACTOR,
  `the survivors read ${factor.toFixed(1)} times a node's log`,
);
