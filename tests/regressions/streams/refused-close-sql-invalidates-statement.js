// A WebSocket refuses close_sql and store_sql while its token is expired. A statement that is pipelined behind
// the next hello then runs the id's earlier text, and commits. CONTROL=1 uses a token that does not expire.
// Bug id: client-112.
import { once } from "node:events";
import { IS_CONTROL, reportVerdict, requirePackage, sleep, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ usesAuthentication: true });
const node = await cluster.addNode("us-1", "us");
await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
await cluster.requireSql(node, "shop", ["CREATE TABLE item(a)", "INSERT INTO item VALUES (1)"]);
const WebSocket = requirePackage("ws");

/** Returns whether the token expired between the two store_sql requests and the execute got a response. */
async function replaceStoredSql(lifetimeMs) {
  const socket = new WebSocket(`${node.url.replace("http", "ws")}/db/shop/`, ["hrana3"]);
  await once(socket, "open");
  let requestCount = 0;
  const responseTypes = new Map();
  socket.on("message", (text) => {
    const message = JSON.parse(text);
    if (message.request_id) responseTypes.set(message.request_id, message.type);
  });
  const sendRequest = (request) => {
    socket.send(JSON.stringify({ type: "request", request_id: ++requestCount, request }));
    return requestCount;
  };
  const sendHello = (tokenLifetimeMs) =>
    socket.send(
      JSON.stringify({
        type: "hello",
        jwt: cluster.signToken({ id: "shop", exp: (Date.now() + tokenLifetimeMs) / 1000 }),
      }),
    );

  sendHello(IS_CONTROL ? 60000 : lifetimeMs);
  sendRequest({ type: "open_stream", stream_id: 1 });
  const firstStoreId = sendRequest({ type: "store_sql", sql_id: 1, sql: "DELETE FROM item" });
  await sleep(lifetimeMs + 100);
  sendRequest({ type: "close_sql", sql_id: 1 });
  const secondStoreId = sendRequest({ type: "store_sql", sql_id: 1, sql: "SELECT * FROM item" });
  sendHello(60000);
  sendRequest({ type: "execute", stream_id: 1, stmt: { sql_id: 1 } });
  await waitUntil(
    () => responseTypes.size === requestCount || socket.readyState === WebSocket.CLOSED,
    20000,
    "all requests are answered",
  );
  socket.terminate();
  return (
    responseTypes.size === requestCount &&
    responseTypes.get(firstStoreId) === "response_ok" &&
    responseTypes.get(secondStoreId) === (IS_CONTROL ? "response_ok" : "response_error")
  );
}

// A slow node reads the first token after its expiry, or closes the idle socket before the second hello.
for (let lifetimeMs = 500; !(await replaceStoredSql(lifetimeMs)); lifetimeMs += 1000) {
  if (lifetimeMs > 6000)
    throw new Error(
      `no token expired between the store_sql requests up to lifetimeMs=${lifetimeMs}`,
    );
}
const [rows] = (await cluster.requireSql(node, "shop", "SELECT * FROM item")).rows;
reportVerdict(rows.length !== 1, `${rows.length} rows after the SELECT, expected 1`);
