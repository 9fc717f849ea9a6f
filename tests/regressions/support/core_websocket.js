// A minimal Hrana client over WebSocket.
import { once } from "node:events";
import { requirePackage } from "./harness.js";

/** Returns a function that sends one Hrana request and resolves to its response message. Stream 1 is open. */
export async function openWebSocket(node, database) {
  const socket = new (requirePackage("ws"))(
      `${node.url.replace("http", "ws")}/db/${database}/`,
      "hrana3",
    ),
    resolvers = [];
  socket.on("message", (text) => resolvers[JSON.parse(text).request_id]?.(JSON.parse(text)));
  socket.on("close", (code) =>
    resolvers.forEach((resolve) => resolve({ error: { code: `CLOSED_${code}` } })),
  );
  const sendMessage = (request) =>
    new Promise((resolve) =>
      socket.send(
        JSON.stringify({ type: "request", request_id: resolvers.push(resolve) - 1, request }),
      ),
    );
  await once(socket, "open");
  socket.send(JSON.stringify({ type: "hello" }));
  await sendMessage({ type: "open_stream", stream_id: 1 });
  return sendMessage;
}
