// Separately started `wakedb store` and `wakedb serve` processes with raw flags and variables.
import { once } from "node:events";
import fs from "node:fs";
import http from "node:http";
import path from "node:path";
import * as harness from "./harness.js";

const { findFreePort, WAKEDB } = harness;
export const directory = harness.createTemporaryDirectory();

/** The child gets only PATH, HOME and `variables`, so it inherits no store endpoint or credentials. */
export function spawnProcess(name, argv, variables = {}) {
  const logPath = path.join(directory, `${name}.log`);
  const env = { PATH: process.env.PATH, HOME: directory, ...variables };
  const child = harness.spawnProcess(argv, logPath, {}, { cwd: directory, env });
  return { child, readLog: () => fs.readFileSync(logPath, "utf8") };
}

export const waitUntil = (description, predicate, timeoutMs = 60000) =>
  harness.waitUntil(predicate, timeoutMs, description);

export const sendAdminRequest = (node, method, adminPath, body, options) =>
  sendRequest(method, `${node.url}/admin/v1/${adminPath}`, body, options);

/** Keeps the first MiB of the body as `text`. A broken connection or a timeout has status 0. */
export function sendRequest(method, url, body, { headers = {}, timeoutMs = 60000 } = {}) {
  return new Promise((resolve) => {
    const handleError = (error) => resolve({ status: 0, text: error.message });
    const options = { method, headers, agent: false, signal: AbortSignal.timeout(timeoutMs) };
    const request = http.request(url, options, (response) => {
      const chunks = [];
      let sizeBytes = 0;
      response.on("data", (chunk) => {
        if (sizeBytes < 2 ** 20) chunks.push(chunk);
        sizeBytes += chunk.length;
      });
      response.on("error", handleError).on("end", () => {
        const text = Buffer.concat(chunks).toString();
        let json;
        try {
          json = JSON.parse(text);
        } catch {
          // The body is truncated, or not JSON.
        }
        resolve({ status: response.statusCode, headers: response.headers, text, json, sizeBytes });
      });
    });
    request.on("error", handleError);
    request.end(body === undefined || Buffer.isBuffer(body) ? body : JSON.stringify(body));
  });
}

export function requireStatus(response, expectedStatus) {
  if (response.status === expectedStatus) return response;
  throw new Error(
    `expected status ${expectedStatus}, got ${response.status}: ${response.text.slice(0, 300)}`,
  );
}

/** `requests` are SQL texts or Hrana requests. `rows` holds the values of the first result. */
export async function runPipeline(
  node,
  database,
  requests,
  { baton = null, closesStream = true, ...options } = {},
) {
  const hranaRequests = requests.map((request) =>
    typeof request === "string" ? { type: "execute", stmt: { sql: request } } : request,
  );
  if (closesStream) hranaRequests.push({ type: "close" });
  const url = `${node.url}/db/${database}/v3/pipeline`;
  const response = await sendRequest("POST", url, { baton, requests: hranaRequests }, options);
  const rows = response.json?.results?.[0]?.response?.result?.rows?.map((row) =>
    row.map((cell) => cell.value),
  );
  return { ...response, rows };
}

export async function startLocalStore(buckets = ["wakedb"]) {
  const port = await findFreePort();
  spawnProcess("store", [
    WAKEDB,
    "store",
    "--data-dir",
    "store",
    "--threads",
    "2",
    "--listen",
    `127.0.0.1:${port}`,
    ...buckets.flatMap((bucket) => ["--bucket", bucket]),
  ]);
  await waitUntil(
    "the store answers",
    async () => (await sendRequest("GET", `http://127.0.0.1:${port}/_stats`)).status === 200,
  );
  return port;
}

/** Returns once the node is ready or has exited. */
export async function startNode(id, storePort, { region = "us", flags = [], variables = {} } = {}) {
  const port = await findFreePort();
  const url = `http://127.0.0.1:${port}`;
  const server = spawnProcess(
    id,
    [
      WAKEDB,
      "serve",
      "--insecure-dev",
      "--node-id",
      id,
      "--region",
      region,
      "--listen",
      `127.0.0.1:${port}`,
      "--data-dir",
      id,
      "--store",
      "s3://wakedb",
      "--store-endpoint",
      `http://127.0.0.1:${storePort}`,
      "--threads",
      "2",
      "--memory-limit",
      "2GiB",
      ...flags,
    ],
    variables,
  );
  await waitUntil(
    `node ${id} is ready`,
    async () =>
      server.child.exitCode !== null || (await sendRequest("GET", `${url}/readyz`)).status === 200,
  );
  return { id, url, ...server };
}

export async function waitForMembership(nodes) {
  await waitUntil("every node sees the others as active", async () => {
    const listings = await Promise.all(nodes.map((node) => sendAdminRequest(node, "GET", "nodes")));
    return listings.every(
      ({ json }) => json?.nodes?.filter(({ state }) => state === "active").length === nodes.length,
    );
  });
}

/**
 * Starts an HTTP proxy of the store. `handleExchange` receives each complete request, and calls its
 * `forward()` or `respond()` at any later time.
 */
export async function startStoreProxy(storePort, handleExchange) {
  const agent = new http.Agent({ keepAlive: true });
  const server = http.createServer(async (request, response) => {
    const chunks = [];
    try {
      for await (const chunk of request) chunks.push(chunk);
    } catch {
      return;
    }
    const { method, url, headers } = request;
    const body = Buffer.concat(chunks);
    const respond = (status, responseHeaders, responseBody) => {
      response.writeHead(status, responseHeaders).end(responseBody);
    };
    // Resolves to the store's status. With `dropsResponse`, the request takes effect without a reply.
    const forward = ({ dropsResponse = false } = {}) =>
      new Promise((resolve) => {
        const options = {
          host: "127.0.0.1",
          port: storePort,
          method,
          path: url,
          headers,
          agent: method === "GET" && agent,
        };
        http
          .request(options, (storeResponse) => {
            resolve(storeResponse.statusCode);
            if (dropsResponse) return storeResponse.resume();
            response.writeHead(storeResponse.statusCode, storeResponse.headers);
            storeResponse.on("error", () => response.destroy()).pipe(response);
          })
          .on("error", () => {
            response.destroy();
            resolve(0);
          })
          .end(body);
      });
    handleExchange({
      method,
      url,
      headers,
      body,
      forward,
      respond,
      isOpen: () => !request.socket.destroyed,
    });
  });
  server.keepAliveTimeout = 60000;
  await once(server.listen(0, "127.0.0.1"), "listening");
  return server.address().port;
}
