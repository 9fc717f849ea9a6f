// A node forwards a read with a baton to the stream's node, and the connection between them is reset while the response is in transit.
// The client retries as the 503 instructs. CONTROL=1 resets the connection before the request is sent.
// Bug id: core-08.
import { startNode, startStore, startTcpProxy } from "../support/core_cluster.js";
import {
  IS_CONTROL,
  findFreePort,
  reportVerdict,
  runPipeline,
  sendAdmin,
  sleep,
  waitUntil,
} from "../support/harness.js";

const store = await startStore(),
  peerPort = await findFreePort(),
  proxy = await startTcpProxy(peerPort);
const streamNode = await startNode(store, "us-1", "us", {
  flags: [
    `--peer-listen=127.0.0.1:${peerPort}`,
    `--advertise-peer-address=127.0.0.1:${proxy.port}`,
  ],
});
await sendAdmin(streamNode, "PUT", "/databases/shop", {});
await runPipeline(streamNode, "shop", ["CREATE TABLE orders(id)", "INSERT INTO orders VALUES (1)"]);
const forwardingNode = await startNode(store, "us-2", "us");
await waitUntil(
  async () => (await runPipeline(forwardingNode, "shop", "SELECT 1")).status === 200,
  30000,
  "both nodes serve the database",
);
const { baton } = await runPipeline(streamNode, "shop", "SELECT 1", { keepOpen: true });

function resetConnections() {
  proxy.cut();
  proxy.isCut = false;
}
if (IS_CONTROL) {
  resetConnections();
  await sleep(1000);
} else {
  proxy.dropsResponse = (chunk) => chunk.includes("order_count") && (resetConnections(), true);
}
// The read takes long enough for the stream's node to answer a ping first.
const READ_SQL =
  "WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 500000) SELECT count(*) AS order_count FROM orders, numbers";
const first = await runPipeline(forwardingNode, "shop", READ_SQL, { baton, keepOpen: true });
if (first.status === 200) reportVerdict(false, "the read succeeded");
proxy.dropsResponse = () => false;
await sleep(1000 * Number(first.headers.get("retry-after") ?? 1));
const retry = await runPipeline(forwardingNode, "shop", READ_SQL, { baton, keepOpen: true });
reportVerdict(
  first.status === 503 && retry.status !== 200,
  `the read got ${first.status} ${first.json.code}, and its retry got ${retry.status} ${retry.json.message ?? ""}`,
);
