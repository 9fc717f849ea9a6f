// A minimal Hrana 3 WebSocket client with stream 1 open.
import { once } from "node:events";
import { requirePackage } from "./harness.js";

export async function openWebSocket(node, database, jwt) {
  const WebSocket = requirePackage("ws");
  const socket = new WebSocket(`${node.url.replace("http", "ws")}/db/${database}/`, "hrana3");
  await once(socket, "open");
  const resolvers = new Map();
  const closed = new Promise((resolve) =>
    socket.on("close", (code) => resolve({ error: { code: `CLOSED_${code}` } })),
  );
  socket
    .on("error", () => {})
    .on("message", (text) => {
      const message = JSON.parse(text);
      resolvers.get(message.request_id)?.(message);
    });
  const client = {
    sendHello: (token) => socket.send(JSON.stringify({ type: "hello", jwt: token })),
    /** Resolves to the response message, or to `{ error }` once the connection is closed. */
    sendRequest: (request) =>
      Promise.race([
        closed,
        new Promise((resolve) => {
          resolvers.set(resolvers.size + 1, resolve);
          socket.send(
            JSON.stringify({ type: "request", request_id: resolvers.size, request }),
            () => {},
          );
        }),
      ]),
    executeSql: (sql) => client.sendRequest({ type: "execute", stream_id: 1, stmt: { sql } }),
  };
  client.sendHello(jwt);
  await client.sendRequest({ type: "open_stream", stream_id: 1 });
  return client;
}
