// A node reserves no memory for the results of the queries that it forwards, so slow clients take it beyond memory_limit.
// CONTROL=1 sends the same requests to the database's owner, which refuses some of them.
// Bug id: stress-16.
import net from "node:net";
import { IS_CONTROL, reportVerdict, sleep, startCluster } from "../support/harness.js";
import {
  createDatabase,
  findOwner,
  makePipelineBody,
  startMemoryMonitor,
} from "../support/stress_common.js";

const MEMORY_LIMIT_MIB = 1024;
const CLIENT_COUNT = 400;
const cluster = await startCluster({ nodesPerRegion: 2, memoryLimit: `${MEMORY_LIMIT_MIB}MiB` });
// 6 MB of text, which is no larger as JSON.
await createDatabase(cluster.nodes[0], "tenant", [
  "CREATE TABLE t(x)",
  "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 6000) INSERT INTO t SELECT hex(randomblob(500)) FROM n",
]);
const { owner, other } = await findOwner(cluster, "tenant");
const entry = IS_CONTROL ? owner : other;
const monitor = startMemoryMonitor(entry, 3 * MEMORY_LIMIT_MIB);
const body = JSON.stringify(makePipelineBody(["SELECT * FROM t"]));
for (let count = 0; count < CLIENT_COUNT; count++) {
  net
    .connect(Number(new URL(entry.url).port), "127.0.0.1")
    .on("error", () => {})
    .pause()
    .write(
      `POST /db/tenant/v3/pipeline HTTP/1.1\r\nHost: localhost\r\nContent-Length: ${body.length}\r\n\r\n${body}`,
    );
}
for (const deadline = Date.now() + 20000; Date.now() < deadline && !monitor.wasKilled;)
  await sleep(100);
reportVerdict(
  monitor.peakMib > 1.1 * MEMORY_LIMIT_MIB,
  `the clients' node peaked at ${monitor.peakMib} MiB with memory_limit ${MEMORY_LIMIT_MIB} MiB${monitor.wasKilled ? ", still growing when the script killed it" : ""}`,
);
