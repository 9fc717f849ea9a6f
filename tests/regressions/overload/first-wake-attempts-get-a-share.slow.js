// In a lasting overload of wakes, a client that never retries must get a share of them.
// CONTROL=1 applies the same load, but after a 429 each other client asks for a new database instead of retrying.
// Bug id: known-14.
import http from "node:http";
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import "../support/known_support.js";
import { ManualCluster } from "../support/ops_cluster.js";

const DATABASE_COUNT = 12000,
  CLIENT_COUNT = 1500,
  PROBE_COUNT = 300;
const cluster = await ManualCluster.start({
  settings: { idle_timeout: "1s", memory_limit: "3GiB" },
});
const node = await cluster.addNode("us-1", "us");
const agent = new http.Agent({ keepAlive: true, maxFreeSockets: 4000 });
const sendJson = (method, urlPath, body) =>
  new Promise((resolve) =>
    http
      .request(
        node.url + urlPath,
        { method, agent, headers: { "content-type": "application/json" } },
        (reply) => reply.resume().on("close", () => resolve(reply.statusCode)),
      )
      .on("error", () => resolve(0))
      .end(JSON.stringify(body)),
  );
const queryDatabase = (index) =>
  sendJson("POST", `/db/shop${index}/v3/pipeline`, {
    requests: [
      { type: "execute", stmt: { sql: "SELECT count(*) FROM sqlite_schema" } },
      { type: "close" },
    ],
  });
let createdCount = 0;
await Promise.all(
  Array.from({ length: 64 }, async () => {
    while (createdCount < DATABASE_COUNT + PROBE_COUNT) {
      const status = await sendJson("PUT", `/admin/v1/databases/shop${createdCount++}`, {});
      if (status !== 201) throw new Error(`creation status=${status}`);
    }
  }),
);
await cluster.stopNode(node);
node.settings = { threads: 1 };
await cluster.startNode(node);

let nextIndex = 0,
  attemptCount = 0,
  wakeCount = 0;
for (let client = 0; client < CLIENT_COUNT; ++client) {
  (async () => {
    await sleep(Math.random() * 1500);
    for (let index = nextIndex++; ;) {
      const status = await queryDatabase(index % DATABASE_COUNT);
      ++attemptCount;
      if (status === 200) ++wakeCount;
      else await sleep(1000);
      if (status === 200 || IS_CONTROL) index = nextIndex++;
    }
  })();
}
await sleep(8000);
attemptCount = wakeCount = 0;
const probes = [],
  startTime = Date.now();
for (let index = 0; index < PROBE_COUNT; ++index, await sleep(60))
  probes.push(queryDatabase(DATABASE_COUNT + index));
const probeWakeCount = (await Promise.all(probes)).filter((status) => status === 200).length,
  seconds = (Date.now() - startTime) / 1000;
if (wakeCount > 0.9 * attemptCount)
  throw new Error(`no overload: ${wakeCount} of ${attemptCount} attempts succeeded`);
reportVerdict(
  probeWakeCount / PROBE_COUNT < (0.2 * wakeCount) / attemptCount,
  `${probeWakeCount} of ${PROBE_COUNT} single attempts succeeded, and ${Math.round((100 * wakeCount) / attemptCount)}% of the other clients' attempts (${Math.round(wakeCount / seconds)} wakes/s)`,
);
