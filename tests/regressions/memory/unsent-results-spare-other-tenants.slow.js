// One WebSocket connection opens cursors and fetches only their first rows. Their entries are charged to no database,
// so the node passes 95% of memory_limit and refuses every query of every other database until that connection closes.
// CONTROL=1 closes each stream after its first row.
// Bug id: stress-03.
import { once } from "node:events";
import {
  IS_CONTROL,
  reportVerdict,
  requirePackage,
  sleep,
  startCluster,
} from "../support/harness.js";
import {
  createDatabase,
  readMemoryMib,
  startMemoryMonitor,
  startProbe,
} from "../support/stress_common.js";

const MEMORY_LIMIT_MIB = 1024;
const MAX_CURSOR_COUNT = 3000;
const CURSORS_PER_CONNECTION = 1000;
const OBSERVATION_MS = Number(process.env.OBSERVATION_MS ?? 20000);
const WebSocket = requirePackage("ws");
const [node] = (await startCluster({ memoryLimit: `${MEMORY_LIMIT_MIB}MiB` })).nodes;
// 2,800 rows of 20 flags: just under the 64 KiB of results at which a cursor waits for its client.
const flags = Array.from({ length: 20 }, (_, index) => `flag${index}`);
await createDatabase(node, "tenant", [
  `CREATE TABLE t(${flags})`,
  "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 2800) INSERT INTO t(flag0) SELECT 1 FROM n",
]);
await createDatabase(node, "bystander", ["CREATE TABLE t(x)"]);
startMemoryMonitor(node, 4 * MEMORY_LIMIT_MIB);

async function openConnection() {
  const socket = new WebSocket(`${node.url.replace("http", "ws")}/db/tenant/`, "hrana3");
  const resolvers = new Map();
  socket.on("message", (data) => {
    const message = JSON.parse(data);
    resolvers.get(message.request_id)?.(message);
  });
  socket.on("close", () => resolvers.forEach((resolve) => resolve({ type: "closed" })));
  socket.on("error", () => {});
  await once(socket, "open");
  socket.send(JSON.stringify({ type: "hello" }));
  const send = (request) =>
    new Promise((resolve) => {
      if (socket.readyState !== WebSocket.OPEN) return resolve({ type: "closed" });
      resolvers.set(resolvers.size + 1, resolve);
      socket.send(JSON.stringify({ type: "request", request_id: resolvers.size, request }));
    });
  return { socket, send };
}

const connections = [];
let cursorCount = 0;
for (; cursorCount < MAX_CURSOR_COUNT; cursorCount++) {
  if (cursorCount % CURSORS_PER_CONNECTION === 0) connections.push(await openConnection());
  const { send } = connections.at(-1);
  await send({ type: "open_stream", stream_id: cursorCount });
  await send({
    type: "open_cursor",
    stream_id: cursorCount,
    cursor_id: cursorCount,
    batch: { steps: [{ stmt: { sql: "SELECT * FROM t" } }] },
  });
  // As a client that needs only the first row.
  const fetched = await send({ type: "fetch_cursor", cursor_id: cursorCount, max_count: 2 });
  if (fetched.response?.entries[1]?.type !== "row") {
    console.log(`cursor ${cursorCount} was refused: ${JSON.stringify(fetched).slice(0, 250)}`);
    break;
  }
  if (IS_CONTROL) await send({ type: "close_stream", stream_id: cursorCount });
}
console.log(
  `${cursorCount} cursors on ${connections.length} connections, resident memory ${readMemoryMib(node.pid)} MiB`,
);

// The tenant is idle from here on.
await sleep(3000);
const probe = startProbe(node, "bystander", "SELECT count(*) FROM t");
await sleep(OBSERVATION_MS);
const during = await probe.stop();
console.log(`bystander: ${JSON.stringify(during)}, resident memory ${readMemoryMib(node.pid)} MiB`);
for (const { socket } of connections) socket.terminate();
await sleep(3000);
const probeAfter = startProbe(node, "bystander", "SELECT count(*) FROM t");
await sleep(1000);
console.log(
  `bystander after the connections closed: ${JSON.stringify((await probeAfter.stop()).counts)}, resident memory ${readMemoryMib(node.pid)} MiB`,
);
reportVerdict(
  during.failureCount > during.totalCount / 10,
  `${during.failureCount} of ${during.totalCount} point reads of another database were refused in ${OBSERVATION_MS} ms`,
);
