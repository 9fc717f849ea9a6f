// On one WebSocket, a read returns an older state than the rows that an open cursor has already returned.
// The replica has read a commit from the store whose PUT response has not yet reached the primary.
// CONTROL=1 fetches the cursor to its end before the second read.
// Bug id: client-08.
import { once } from "node:events";
import http from "node:http";
import net from "node:net";

import { isProcessRunning, openWebSocket, runStatements } from "../support/client_helpers.js";
import {
  IS_CONTROL,
  reportVerdict,
  restartNode,
  runPipeline,
  sendAdmin,
  sleep,
  startCluster,
  waitUntil,
} from "../support/harness.js";

setTimeout(() => {
  throw new Error("the reproduction exceeded 120 s");
}, 120000);
const cluster = await startCluster({ regions: "us,eu" });
const [primaryNode, replicaNode] = cluster.nodes;
const startServer = async (server) => {
  await once(server.listen(0, "127.0.0.1"), "listening");
  return server.address().port;
};

// Delays the responses to the primary's log writes until `responseGate` resolves.
let responseGate = Promise.resolve();
const storePort = await startServer(
  http.createServer((request, response) => {
    const upstream = http.request(
      cluster.store.url + request.url,
      { method: request.method, headers: request.headers },
      async (reply) => {
        if (request.method === "PUT" && !request.url.includes("/nodes/")) await responseGate;
        reply.pipe(response.writeHead(reply.statusCode, reply.headers));
      },
    );
    request.pipe(upstream.on("error", () => response.destroy()));
  }),
);

// Drops the connections to the primary's peer port while `isPartitioned`.
let isPartitioned = false;
const peerSockets = new Set();
const peerPort = Number(
  primaryNode.argv[primaryNode.argv.indexOf("--peer-listen") + 1].split(":")[1],
);
const proxyPort = await startServer(
  net.createServer((socket) => {
    if (isPartitioned) return socket.destroy();
    const upstream = net.connect(peerPort, "127.0.0.1");
    for (const [source, target] of [
      [socket, upstream],
      [upstream, socket],
    ]) {
      peerSockets.add(source);
      source
        .setNoDelay()
        .on("error", () => {})
        .on("close", () => target.destroy())
        .pipe(target);
    }
  }),
);

process.kill(primaryNode.pid, "SIGTERM");
await waitUntil(() => !isProcessRunning(primaryNode.pid), 30000, "the node has exited");
await restartNode(primaryNode, [
  "--store-endpoint",
  `http://127.0.0.1:${storePort}`,
  "--advertise-peer-address",
  `127.0.0.1:${proxyPort}`,
]);
await sendAdmin(primaryNode, "PUT", "/databases/shop", { primary_region: "us" });
await runStatements(primaryNode, "shop", [
  "CREATE TABLE counter (value)",
  "INSERT INTO counter VALUES (1)",
]);

const READ_SQL = "/*+ max_staleness_ms=60000 */ SELECT value FROM counter";
const waitForReplica = (value) =>
  waitUntil(
    async () => {
      const response = await runPipeline(replicaNode, "shop", READ_SQL);
      return (
        response.headers.get("wakedb-served-by")?.includes("replica") &&
        response.rows[0][0][0] === value
      );
    },
    30000,
    `the replica returns ${value}`,
  );
await waitForReplica("1");
const { sendRequest } = await openWebSocket(replicaNode, "shop");
for (const streamId of [1, 2]) await sendRequest({ type: "open_stream", stream_id: streamId });

isPartitioned = true;
for (const socket of peerSockets) socket.destroy();
await sleep(500);
let openGate;
responseGate = new Promise((resolve) => {
  openGate = resolve;
});
const write = runPipeline(primaryNode, "shop", "UPDATE counter SET value = 2");
await waitForReplica("2");

const sql =
  "/*+ max_staleness_ms=60000 */ WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c WHERE i < 200) SELECT value, zeroblob(1000) FROM counter, c";
await sendRequest({
  type: "open_cursor",
  stream_id: 1,
  cursor_id: 1,
  batch: { steps: [{ stmt: { sql } }] },
});
const fetchEntries = async () =>
  (await sendRequest({ type: "fetch_cursor", cursor_id: 1, max_count: 10 })).response;
const cursorValue = (await fetchEntries()).entries.find((entry) => entry.type === "row").row[0]
  .value;
if (IS_CONTROL) while (!(await fetchEntries()).done);

isPartitioned = false;
await sleep(500);
const read = sendRequest({ type: "execute", stream_id: 2, stmt: { sql: READ_SQL } });
await Promise.race([read, sleep(1000)]);
openGate();
const message = await read;
const readValue = message.response?.result.rows[0][0].value ?? message.error.code;
reportVerdict(
  Number(readValue) < Number(cursorValue),
  `the cursor returned ${cursorValue}, and a later read on the same connection returned ${readValue} (${message.served_by}); the write got ${(await write).status}`,
);
