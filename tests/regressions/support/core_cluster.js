// A store and nodes that are started one by one, with proxies for faults.
import http from "node:http";
import net from "node:net";
import path from "node:path";
import { once } from "node:events";
import {
  WAKEDB,
  createTemporaryDirectory,
  findFreePort,
  sendRequest,
  spawnProcess,
  waitUntil,
} from "./harness.js";

export async function startStore() {
  const directory = createTemporaryDirectory(),
    port = await findFreePort();
  const process = spawnProcess(
    [
      WAKEDB,
      "store",
      "--data-dir",
      path.join(directory, "store"),
      "--bucket",
      "demo",
      "--listen",
      `127.0.0.1:${port}`,
    ],
    path.join(directory, "store.log"),
  );
  await waitUntil(
    async () => (await sendRequest(`http://127.0.0.1:${port}/_stats`)).status === 200,
    30000,
    "the store is ready",
  );
  return { directory, port, process };
}

export async function startNode(store, id, region, { storePort = store.port, flags = [] } = {}) {
  const port = await findFreePort(),
    log = path.join(store.directory, `${id}-${port}.log`),
    url = `http://127.0.0.1:${port}`;
  const process = spawnProcess(
    [
      WAKEDB,
      "serve",
      "--insecure-dev",
      `--node-id=${id}`,
      `--region=${region}`,
      `--listen=127.0.0.1:${port}`,
      "--threads=2",
      "--memory-limit=1GiB",
      "--store=s3://demo",
      `--store-endpoint=http://127.0.0.1:${storePort}`,
      `--data-dir=${store.directory}`,
      ...flags,
    ],
    log,
  );
  await waitUntil(
    async () => (await sendRequest(`${url}/readyz`)).status === 200,
    60000,
    `${id} is ready`,
  );
  return { id, url, log, process };
}

/** Forwards TCP connections, except while `isCut` is set. `cut()` also resets the open ones. A chunk from the target is dropped if `dropsResponse(chunk)`. */
export async function startTcpProxy(targetPort) {
  const sockets = new Set();
  const proxy = {
    isCut: false,
    dropsResponse: () => false,
    cut() {
      proxy.isCut = true;
      sockets.forEach((socket) => socket.destroy());
    },
  };
  const server = net
    .createServer({ noDelay: true }, (client) => {
      if (proxy.isCut) return client.destroy();
      const upstream = net.connect({ host: "127.0.0.1", port: targetPort, noDelay: true });
      for (const [source, destination] of [
        [client, upstream],
        [upstream, client],
      ]) {
        sockets.add(source);
        source
          .on("error", () => {})
          .on("close", () => {
            sockets.delete(source);
            destination.destroy();
          });
        source.on(
          "data",
          (chunk) =>
            (source === upstream && proxy.dropsResponse(chunk)) || destination.write(chunk),
        );
      }
    })
    .listen(0, "127.0.0.1");
  await once(server, "listening");
  return Object.assign(proxy, { port: server.address().port });
}

/** Forwards HTTP requests at once, and withholds each response while `holdsResponse(request)` is true. */
export async function startHttpProxy(targetPort) {
  const proxy = { holdsResponse: () => false },
    agent = new http.Agent({ keepAlive: true });
  const server = http
    .createServer({ keepAliveTimeout: 600000 }, (request, response) => {
      const upstream = http.request(
        {
          host: "127.0.0.1",
          port: targetPort,
          method: request.method,
          path: request.url,
          headers: request.headers,
          agent,
        },
        async (reply) => {
          reply.on("error", () => response.destroy());
          await waitUntil(() => !proxy.holdsResponse(request), 600000, "the response is released");
          reply.pipe(response.writeHead(reply.statusCode, reply.headers));
        },
      );
      request.pipe(upstream.on("error", () => response.destroy()));
    })
    .listen(0, "127.0.0.1");
  await once(server, "listening");
  return Object.assign(proxy, { port: server.address().port });
}
