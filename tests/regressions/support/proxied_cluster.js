// A store with one bucket per region, and nodes that reach it and each other through proxies.
import { once } from "node:events";
import fs from "node:fs";
import http from "node:http";
import path from "node:path";

import { Network } from "../../history/dist/faults/network.js";
import {
  createTemporaryDirectory,
  findFreePort,
  sendAdmin,
  sendRequest,
  sleep,
  spawnProcess,
  waitUntil,
  WAKEDB,
} from "./harness.js";

/**
 * Forwards HTTP requests to `storePort`. `proxy.selectFault(request)` may return, also as a promise,
 * `{ requestDelayMs, responseDelayMs, status, dropsResponse, resetsEarly }`.
 */
export async function startStoreProxy(storePort) {
  const proxy = { selectFault: () => undefined };
  const agent = new http.Agent({ keepAlive: true });
  const server = http.createServer({ keepAliveTimeout: 600000 }, (request, response) => {
    const chunks = [];
    request.on("error", () => {}).on("data", (chunk) => chunks.push(chunk));
    request.on("end", async () => {
      const { method, url, headers } = request;
      const body = Buffer.concat(chunks);
      const fault = (await proxy.selectFault({ method, url, headers, body })) ?? {};
      if (fault.resetsEarly) request.socket.destroy();
      if (fault.requestDelayMs) await sleep(fault.requestDelayMs);
      if (fault.status) return response.writeHead(fault.status, { "content-length": 0 }).end();
      const options = { host: "127.0.0.1", port: storePort, method, path: url, headers, agent };
      const upstream = http.request(options, (reply) => {
        const replyChunks = [];
        reply.on("error", () => response.destroy()).on("data", (chunk) => replyChunks.push(chunk));
        reply.on("end", async () => {
          fault.handleReply?.(reply.statusCode);
          if (fault.responseDelayMs) await sleep(fault.responseDelayMs);
          if (fault.responseGate) await fault.responseGate;
          if (fault.dropsResponse) return request.socket.destroy();
          response.writeHead(reply.statusCode, reply.headers).end(Buffer.concat(replyChunks));
        });
      });
      upstream.on("error", () => response.destroy()).end(body);
    });
  });
  await once(server.listen(0, "127.0.0.1", 4096), "listening");
  return Object.assign(proxy, { port: server.address().port });
}

/** Each of `nodeIds` is REGION-NUMBER. The first one's region has the catalog. */
export async function startProxiedCluster(
  nodeIds,
  {
    flags = [],
    profile = "local",
    hasStoreProxies = true,
    hasPeerProxies = false,
    hasDiskCache = false,
  } = {},
) {
  const directory = createTemporaryDirectory();
  const regions = [...new Set(nodeIds.map((id) => id.split("-")[0]))];
  const storePort = await findFreePort();
  const storeUrl = `http://127.0.0.1:${storePort}`;
  const store = spawnProcess(
    [
      WAKEDB,
      "store",
      `--data-dir=${directory}/store`,
      `--listen=127.0.0.1:${storePort}`,
      "--threads=2",
      `--profile=${profile}`,
      ...regions.map((region) => `--bucket=wakedb-${region}`),
    ],
    path.join(directory, "store.log"),
  );
  await waitUntil(
    async () => (await sendRequest(`${storeUrl}/_stats`)).status === 200,
    30000,
    "the store is ready",
  );
  const network = new Network();
  const nodes = [];
  for (const id of nodeIds) {
    const [port, peerPort] = [await findFreePort(), await findFreePort()];
    const region = id.split("-")[0];
    const proxy = hasStoreProxies ? await startStoreProxy(storePort) : { port: storePort };
    const otherIds = nodeIds.filter((otherId) => otherId !== id);
    const advertisedPort = hasPeerProxies
      ? await network.startProxy(otherIds, id, peerPort)
      : peerPort;
    fs.mkdirSync(`${directory}/cache-${id}`);
    const argv = [
      WAKEDB,
      "serve",
      "--insecure-dev",
      `--node-id=${id}`,
      `--region=${region}`,
      `--listen=127.0.0.1:${port}`,
      "--public-url=http://*",
      `--peer-listen=127.0.0.1:${peerPort}`,
      `--advertise-peer-address=127.0.0.1:${advertisedPort}`,
      "--threads=2",
      "--memory-limit=1GiB",
      `--store=s3://wakedb-${regions[0]}`,
      `--store-endpoint=http://127.0.0.1:${proxy.port}`,
      `--data-dir=${directory}`,
      ...regions.map((name) => `--region-store=${name}=s3://wakedb-${name}`),
      ...(hasDiskCache ? [`--cache-dir=${directory}/cache-${id}`, "--cache-bytes=128MiB"] : []),
      ...flags,
    ];
    const log = path.join(directory, `${id}.log`);
    const node = { id, region, url: `http://127.0.0.1:${port}`, proxy, argv, log };
    node.spawn = () => (node.process = spawnProcess(node.argv, log));
    node.start = async () => {
      node.spawn();
      await waitUntil(
        async () => (await sendRequest(`${node.url}/readyz`)).status === 200,
        60000,
        `${id} is ready`,
      );
    };
    node.stop = async (signal = "SIGKILL") => {
      if (node.process.exitCode !== null || node.process.signalCode !== null) return;
      const exit = once(node.process, "exit");
      node.process.kill(signal);
      await exit;
    };
    node.readLog = () => fs.readFileSync(log, "utf8");
    nodes.push(node);
  }
  await nodes[0].start();
  await Promise.all(nodes.slice(1).map((node) => node.start()));
  await waitUntil(
    async () => {
      const levels = await Promise.all(
        nodes.map((node) => readMetric(node, "wakedb_format_level")),
      );
      const counts = await Promise.all(
        nodes.map((node) => readMetric(node, 'wakedb_cluster_nodes{state="active"}')),
      );
      return levels.every((level) => level >= 4) && counts.every((count) => count === nodes.length);
    },
    60000,
    "every node sees the others at format level 4 or higher",
  );
  return { directory, nodes, network, store, storeUrl };
}

/** Returns 0 for a series that does not exist. */
export async function readMetric(node, seriesName) {
  const { text } = await sendRequest(`${node.url}/metrics`, { timeoutMs: 5000 });
  const line = text.split("\n").find((candidate) => candidate.startsWith(`${seriesName} `));
  return line ? Number(line.split(" ").at(-1)) : 0;
}

export function requireSuccess(response) {
  if (response.status >= 200 && response.status < 300 && !response.errors?.some(Boolean))
    return response;
  throw new Error(
    `expected success, got status ${response.status}: ${response.text.slice(0, 300)}`,
  );
}

export const createDatabase = async (node, name, settings = {}) =>
  requireSuccess(await sendAdmin(node, "PUT", `/databases/${name}`, settings));

export const getServingNodeId = (response) =>
  /node=([\w-]+)/.exec(response.headers.get("wakedb-served-by"))?.[1];

/** Calls `action` for each of `items`, with at most `concurrency` calls in flight. */
export async function runConcurrently(items, concurrency, action) {
  const pendingItems = [...items].reverse();
  const runWorker = async () => {
    while (pendingItems.length > 0) await action(pendingItems.pop());
  };
  await Promise.all(Array.from({ length: concurrency }, runWorker));
}
