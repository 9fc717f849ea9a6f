// A WebSocket refuses close_sql and store_sql while its token is expired. A statement that is pipelined behind
// the next hello then runs the id's earlier text, and commits. CONTROL=1 uses a token that does not expire.
import { once } from "node:events";
import { IS_CONTROL, reportVerdict, requirePackage, sleep, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ usesAuthentication: true });
const node = await cluster.addNode("us-1", "us");
await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
await cluster.requireSql(node, "shop", ["CREATE TABLE item(a)", "INSERT INTO item VALUES (1)"]);
const WebSocket = requirePackage("ws");
const socket = new WebSocket(`${node.url.replace("http", "ws")}/db/shop/`, ["hrana3"]);
await once(socket, "open");
let requestCount = 0;
let responseCount = 0;
socket.on("message", (text) => JSON.parse(text).request_id && responseCount++);
const sendRequest = (request) =>
  socket.send(JSON.stringify({ type: "request", request_id: ++requestCount, request }));
const sendHello = (lifetimeMs) =>
  socket.send(
    JSON.stringify({
      type: "hello",
      jwt: cluster.signToken({ id: "shop", exp: (Date.now() + lifetimeMs) / 1000 }),
    }),
  );

sendHello(IS_CONTROL ? 60000 : 500);
sendRequest({ type: "open_stream", stream_id: 1 });
sendRequest({ type: "store_sql", sql_id: 1, sql: "DELETE FROM item" });
await sleep(600);
sendRequest({ type: "close_sql", sql_id: 1 });
sendRequest({ type: "store_sql", sql_id: 1, sql: "SELECT * FROM item" });
sendHello(60000);
sendRequest({ type: "execute", stream_id: 1, stmt: { sql_id: 1 } });
await waitUntil(
  () => responseCount === requestCount || socket.readyState === WebSocket.CLOSED,
  20000,
  "all requests are answered",
);
const [rows] = (await cluster.requireSql(node, "shop", "SELECT * FROM item")).rows;
reportVerdict(rows.length !== 1, `${rows.length} rows after the SELECT, expected 1`);
