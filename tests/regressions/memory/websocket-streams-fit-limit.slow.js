// WebSocket streams are neither charged nor refused at any memory threshold. One database's idle connections, each within
// max_websocket_streams, take a node beyond memory_limit. CONTROL=1 closes each stream after opening it.
// Bug id: stress-11.
import {
  IS_CONTROL,
  reportVerdict,
  requirePackage,
  runPipeline,
  startCluster,
} from "../support/harness.js";
import { createDatabase, startMemoryMonitor } from "../support/stress_common.js";

const MEMORY_LIMIT_MIB = 512;
// One database may hold 3 connections per MiB of memory_limit.
const CONNECTION_COUNT = 1500;
const STREAM_COUNT = 1024;
const WebSocket = requirePackage("ws");
const [node] = (await startCluster({ memoryLimit: `${MEMORY_LIMIT_MIB}MiB` })).nodes;
await createDatabase(node, "tenant");
await createDatabase(node, "bystander", ["CREATE TABLE t(x)"]);
const monitor = startMemoryMonitor(node, 8 * MEMORY_LIMIT_MIB);
const messages = Array.from({ length: STREAM_COUNT }, (_, id) =>
  (IS_CONTROL ? ["open_stream", "close_stream"] : ["open_stream"]).map((type) =>
    JSON.stringify({ type: "request", request_id: id, request: { type, stream_id: id } }),
  ),
).flat();

let refusalCount = 0;
async function openStreams() {
  const socket = new WebSocket(`${node.url.replace("http", "ws")}/db/tenant/`, "hrana3");
  const finished = new Promise((resolve) => {
    let responseCount = 0;
    socket.on("message", (data) => {
      if (data.includes("error")) refusalCount++;
      if (++responseCount > messages.length) resolve();
    });
    socket
      .on("error", () => {})
      .on("close", () => {
        refusalCount++;
        resolve();
      });
  });
  socket.on("open", () => {
    for (const message of ['{"type":"hello"}', ...messages]) socket.send(message);
  });
  await finished;
}
let connectionCount = 0;
for (; connectionCount < CONNECTION_COUNT && !monitor.wasKilled; connectionCount += 10)
  await Promise.all(Array.from({ length: 10 }, openStreams));
const response = await runPipeline(node, "bystander", "SELECT count(*) FROM t");
console.log(
  `${connectionCount} connections, ${refusalCount} refusals; bystander: ${response.status} ${response.status === 200 ? "" : response.text}`,
);
reportVerdict(
  monitor.peakMib > MEMORY_LIMIT_MIB,
  `peak resident memory ${monitor.peakMib} MiB with memory_limit ${MEMORY_LIMIT_MIB} MiB`,
);
