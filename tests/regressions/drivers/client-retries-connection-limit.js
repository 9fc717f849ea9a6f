// @wakedb/client throws OutcomeUnknownError, without a retry, for wakedb's own 503 past max_connections.
// CONTROL=1 closes the other connections before the query.
// Bug id: client-39.
import { once } from "node:events";
import net from "node:net";

import { createDatabase, importWakedbClient } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, sleep, startCluster } from "../support/harness.js";

const MAX_CONNECTION_COUNT = 32;
const cluster = await startCluster({
  nodesPerRegion: 2,
  nodeFlags: [`--max-connections=${MAX_CONNECTION_COUNT}`],
});
await createDatabase(cluster, "shop", ["CREATE TABLE orders (id)"]);
// fetch() has no pooled connection to this node.
const fullNode = cluster.nodes[1];
const sockets = Array.from({ length: MAX_CONNECTION_COUNT }, () =>
  net.connect(new URL(fullNode.url).port, "127.0.0.1").on("error", () => {}),
);
await Promise.all(sockets.map((socket) => once(socket, "connect")));
setTimeout(() => sockets.forEach((socket) => socket.destroy()), IS_CONTROL ? 0 : 1500);
await sleep(500);

const statuses = [];
const client = (await importWakedbClient()).createClient({
  url: `${fullNode.url}/db/shop/`,
  fetch: async (request) => {
    const response = await fetch(request);
    statuses.push(`${response.status} (Retry-After: ${response.headers.get("retry-after")})`);
    return response;
  },
});
const error = await client.execute("INSERT INTO orders VALUES (1)").then(
  () => null,
  (error) => error,
);
reportVerdict(error !== null, `responses: ${statuses}; outcome: ${error ?? "ok"}`);
