// Shared by the client-* reproductions.
import { once } from "node:events";
import path from "node:path";
import { pathToFileURL } from "node:url";

import { PROJECT_DIRECTORY, requirePackage, runPipeline, sendAdmin, waitUntil } from "./harness.js";

export const importWakedbClient = () =>
  import(pathToFileURL(path.join(PROJECT_DIRECTORY, "node_modules/@wakedb/client/dist/index.js")));

/** Runs `statements` as one pipeline, and throws unless all of them succeed. Returns the rows of each. */
export async function runStatements(node, database, statements) {
  const response = await runPipeline(node, database, statements);
  if (response.status !== 200 || response.errors.some(Boolean))
    throw new Error(`${statements} failed: ${response.status} ${response.text}`);
  return response.rows;
}

/** Creates a database with `statements`. Returns the node that owns it and the other nodes. */
export async function createDatabase(cluster, database, statements) {
  const created = await sendAdmin(cluster.nodes[0], "PUT", `/databases/${database}`, {});
  if (created.status !== 201)
    throw new Error(`cannot create ${database}: ${created.status} ${created.text}`);
  await runStatements(cluster.nodes[0], database, statements);
  const ownerId = /node=([^;]+)/.exec(
    (await runPipeline(cluster.nodes[0], database, "SELECT 1")).headers.get("wakedb-served-by"),
  )[1];
  return {
    owner: cluster.nodes.find((node) => node.id === ownerId),
    others: cluster.nodes.filter((node) => node.id !== ownerId),
  };
}

export const waitUntilServing = (node, database) =>
  waitUntil(
    async () =>
      (await runPipeline(node, database, "SELECT count(*) FROM sqlite_schema")).status === 200,
    60000,
    `${node.id} serves ${database}`,
  );

export function isProcessRunning(pid) {
  try {
    process.kill(pid, 0);
    return true;
  } catch {
    return false;
  }
}

/** Returns { socket, sendRequest }. `sendRequest` resolves with the whole response message. */
export async function openWebSocket(node, database, headers = {}) {
  const WebSocket = requirePackage("ws");
  const socket = new WebSocket(`${node.url.replace("http", "ws")}/db/${database}/`, ["hrana3"], {
    headers,
    maxPayload: 0,
  });
  await once(socket, "open");
  const resolvers = new Map();
  socket.on("message", (text) => {
    const message = JSON.parse(text);
    resolvers.get(message.request_id)?.(message);
    resolvers.delete(message.request_id);
  });
  socket.on("error", () => {});
  socket.on("close", (code) => {
    for (const resolve of resolvers.values())
      resolve({ type: "closed", error: { code: `CLOSED_${code}` } });
  });
  socket.send(JSON.stringify({ type: "hello", jwt: null }));
  let requestCount = 0;
  const sendRequest = (request) =>
    new Promise((resolve) => {
      if (socket.readyState !== WebSocket.OPEN)
        return resolve({ type: "closed", error: { code: "CLOSED" } });
      resolvers.set(++requestCount, resolve);
      socket.send(JSON.stringify({ type: "request", request_id: requestCount, request }));
    });
  return { socket, sendRequest };
}
