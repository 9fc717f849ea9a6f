// A WebSocket session reads a commit through a cursor on a replica that follows the store, and then reads on another stream,
// while the primary still waits for the store's response to that commit. CONTROL=1 uses `execute` in place of the cursor.
// Bug id: core-07.
import { once } from "node:events";
import { startHttpProxy, startNode, startStore, startTcpProxy } from "../support/core_cluster.js";
import {
  IS_CONTROL,
  findFreePort,
  reportVerdict,
  requirePackage,
  runPipeline,
  sendAdmin,
  sleep,
  waitUntil,
} from "../support/harness.js";

const store = await startStore(),
  peerPort = await findFreePort();
const storeProxy = await startHttpProxy(store.port),
  peerProxy = await startTcpProxy(peerPort);
const primary = await startNode(store, "us-1", "us", {
  storePort: storeProxy.port,
  flags: [
    `--peer-listen=127.0.0.1:${peerPort}`,
    `--advertise-peer-address=127.0.0.1:${peerProxy.port}`,
  ],
});
const replica = await startNode(store, "eu-1", "eu");
await sendAdmin(primary, "PUT", "/databases/shop", {});
await runPipeline(primary, "shop", [
  "CREATE TABLE counter(value)",
  "INSERT INTO counter VALUES (1)",
]);

const READ_SQL = "/*+ max_staleness_ms=60000 */ SELECT value FROM counter";
const LARGE_SQL =
  "/*+ max_staleness_ms=60000 */ WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 100) SELECT value, hex(zeroblob(1000)) FROM counter, numbers";
const hasReplicaValue = async (value) => {
  const response = await runPipeline(replica, "shop", READ_SQL);
  return (
    response.headers.get("wakedb-served-by")?.includes("replica") &&
    response.rows[0][0][0] === value
  );
};
await waitUntil(() => hasReplicaValue("1"), 30000, "the replica serves reads");

const socket = new (requirePackage("ws"))(
    `${replica.url.replace("http", "ws")}/db/shop/`,
    "hrana3",
  ),
  resolvers = [];
socket.on("message", (text) => resolvers[JSON.parse(text).request_id]?.(JSON.parse(text)));
const sendMessage = (request) =>
  new Promise((resolve) =>
    socket.send(
      JSON.stringify({ type: "request", request_id: resolvers.push(resolve) - 1, request }),
    ),
  );
setTimeout(() => {
  throw new Error("the script did not end within 120 s");
}, 120000);
await once(socket, "open");
socket.send(JSON.stringify({ type: "hello" }));
for (const stream_id of [1, 2]) await sendMessage({ type: "open_stream", stream_id });

// The link between the regions fails, and the store's responses to the primary's log PUTs are late.
peerProxy.cut();
storeProxy.holdsResponse = (request) => request.method === "PUT" && request.url.includes("log/");
runPipeline(primary, "shop", "UPDATE counter SET value = 2");
await waitUntil(
  () => hasReplicaValue("2"),
  10000,
  "the replica has read the commit from the store",
);
let firstValue;
if (IS_CONTROL) {
  firstValue = (await sendMessage({ type: "execute", stream_id: 1, stmt: { sql: LARGE_SQL } }))
    .response.result.rows[0][0].value;
} else {
  await sendMessage({
    type: "open_cursor",
    stream_id: 1,
    cursor_id: 1,
    batch: { steps: [{ stmt: { sql: LARGE_SQL } }] },
  });
  firstValue = (await sendMessage({ type: "fetch_cursor", cursor_id: 1, max_count: 2 })).response
    .entries[1].row[0].value;
}
peerProxy.isCut = false;
await sleep(500);
setTimeout(() => (storeProxy.holdsResponse = () => false), 4000);
const second = await sendMessage({ type: "execute", stream_id: 2, stmt: { sql: READ_SQL } });
const secondValue = second.response?.result.rows[0][0].value;
if (firstValue !== "2") throw new Error(`expected the first read to return 2, got ${firstValue}`);
reportVerdict(
  secondValue === "1",
  `one WebSocket read ${firstValue} and then ${secondValue ?? second.error.code} (${JSON.stringify(second.served_by)})`,
);
