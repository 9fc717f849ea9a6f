// The graceful stop of one node must cause no 429 on the other. max_waiting_queries is lowered, in place of a higher load.
// CONTROL=1 stops no node.
// Bug id: known-33.
import http from "node:http";
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import "../support/known_support.js";
import { ManualCluster } from "../support/ops_cluster.js";

const MAX_WAITING_QUERIES = Number(process.env.MAX_WAITING_QUERIES ?? 50),
  READS_PER_SECOND = 3000;
const cluster = await ManualCluster.start({
  profile: "standard",
  settings: { max_waiting_queries: MAX_WAITING_QUERIES },
});
const survivor = await cluster.addNode("us-1", "us"),
  stoppedNode = await cluster.addNode("us-2", "us");
await sleep(2000);
const names = Array.from({ length: 40 }, (_, index) => `shop${index}`);
await Promise.all(
  names.map(async (name) => {
    await cluster.requireAdmin(survivor, "PUT", `/databases/${name}`, {});
    await cluster.requireSql(survivor, name, [
      "CREATE TABLE item (label)",
      "INSERT INTO item VALUES (1)",
    ]);
  }),
);

const agent = new http.Agent({ keepAlive: true, maxSockets: 4000, maxFreeSockets: 4000 });
const body = JSON.stringify({
  requests: [{ type: "execute", stmt: { sql: "SELECT label FROM item" } }, { type: "close" }],
});
let sentCount = 0,
  refusalCount = 0,
  otherFailureCount = 0;
const startTime = Date.now();
const timer = setInterval(() => {
  while (sentCount < ((Date.now() - startTime) * READS_PER_SECOND) / 1000) {
    http
      .request(
        `${survivor.url}/db/${names[sentCount++ % names.length]}/v3/pipeline`,
        { method: "POST", agent },
        async (reply) => {
          if (reply.statusCode === 200) return reply.resume();
          if (Buffer.concat(await reply.toArray()).includes("max_waiting_queries")) ++refusalCount;
          else ++otherFailureCount;
        },
      )
      .on("error", () => ++otherFailureCount)
      .end(body);
  }
}, 2);
await sleep(4000);
refusalCount = otherFailureCount = 0;
if (!IS_CONTROL) await cluster.stopNode(stoppedNode);
await sleep(3000);
clearInterval(timer);
await sleep(1000);
reportVerdict(
  refusalCount > 0,
  `${refusalCount} reads got 429 for max_waiting_queries=${MAX_WAITING_QUERIES} at ${READS_PER_SECOND} reads/s; ${otherFailureCount} other failures`,
);
