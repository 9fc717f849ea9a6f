// Behind a load balancer, a request gets 504 from the forwarding node, and yet its baton is used up.
// The stream then refuses every request, ROLLBACK included. CONTROL=1 keeps the peer connection.
// Bug id: client-12.
import { once } from "node:events";
import net from "node:net";

import { createDatabase, isProcessRunning } from "../support/client_helpers.js";
import {
  IS_CONTROL,
  reportVerdict,
  restartNode,
  runPipeline,
  sleep,
  startCluster,
  waitUntil,
} from "../support/harness.js";

setTimeout(() => {
  throw new Error("the reproduction exceeded 120 s");
}, 120000);
const cluster = await startCluster({ nodesPerRegion: 2 });
const [streamNode, entryNode] = cluster.nodes;

// Resets one peer connection instead of delivering the response that has this text.
let lostText;
const peerPort = Number(
  streamNode.argv[streamNode.argv.indexOf("--peer-listen") + 1].split(":")[1],
);
const proxy = net
  .createServer((socket) => {
    const upstream = net.connect(peerPort, "127.0.0.1");
    for (const [source, target] of [
      [socket, upstream],
      [upstream, socket],
    ])
      source
        .setNoDelay()
        .on("error", () => {})
        .on("close", () => target.destroy());
    socket.pipe(upstream);
    upstream.on("data", (bytes) => {
      if (!lostText || !bytes.includes(lostText)) return socket.write(bytes);
      lostText = undefined;
      socket.resetAndDestroy();
    });
  })
  .listen(0, "127.0.0.1");
await once(proxy, "listening");
process.kill(streamNode.pid, "SIGTERM");
await waitUntil(() => !isProcessRunning(streamNode.pid), 30000, "the node has exited");
await restartNode(streamNode, ["--advertise-peer-address", `127.0.0.1:${proxy.address().port}`]);
await createDatabase(cluster, "shop", ["CREATE TABLE orders (id)"]);

let baton = null;
async function runOnStream(node, sql) {
  const response = await runPipeline(node, "shop", sql, { baton, keepOpen: true });
  if (response.status === 200) baton = response.baton;
  return response.status === 200
    ? "200"
    : `${response.status} ${response.json?.code} (${response.json?.message.slice(0, 40)})`;
}
await runOnStream(streamNode, "SELECT 1");
await waitUntil(
  async () => (await runOnStream(entryNode, "BEGIN")) === "200",
  20000,
  "the entry node forwards the stream",
);
if (!IS_CONTROL) lostText = "affected_row_count";
const insertOutcome = await runOnStream(entryNode, "INSERT INTO orders VALUES (1)");
await sleep(2000);
const rollbackOutcome = await runOnStream(entryNode, "ROLLBACK");
const readOutcome = await runOnStream(entryNode, "SELECT count(*) FROM orders");
reportVerdict(
  rollbackOutcome !== "200" || readOutcome !== "200",
  `INSERT: ${insertOutcome}; ROLLBACK: ${rollbackOutcome}; the next read: ${readOutcome}`,
);
