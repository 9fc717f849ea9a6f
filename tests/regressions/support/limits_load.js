// Separate store and node processes, and an open-loop load with statistics per time window.
import fs from "node:fs";
import http from "node:http";
import path from "node:path";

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

export const directory = createTemporaryDirectory();

/** Returns { port, url, pid, setProfile(name) }. */
export async function startStore({ buckets = ["wakedb"], name = "store" } = {}) {
  const port = await findFreePort();
  const url = `http://127.0.0.1:${port}`;
  const flags = [
    "--data-dir",
    path.join(directory, name),
    "--threads",
    "2",
    "--listen",
    `127.0.0.1:${port}`,
  ];
  const { pid } = spawnProcess(
    [WAKEDB, "store", ...flags, ...buckets.flatMap((bucket) => ["--bucket", bucket])],
    path.join(directory, `${name}.log`),
  );
  await waitUntil(
    async () => (await sendRequest(`${url}/_stats`)).status === 200,
    30000,
    "the store is ready",
  );
  const setProfile = async (profile) => {
    const response = await sendRequest(`${url}/_profile`, { method: "PUT", body: profile });
    if (response.status >= 300)
      throw new Error(`PUT /_profile returned ${response.status}: ${response.text}`);
  };
  return { port, url, pid, setProfile };
}

/** `wrapper` is a command that precedes the node's, such as ["taskset", "-c", "0"]. */
export async function startNode(
  id,
  storePort,
  { region = "us", memoryLimit = "2GiB", threadCount = 2, flags = [], wrapper = [] } = {},
) {
  const port = await findFreePort();
  const url = `http://127.0.0.1:${port}`;
  const log = path.join(directory, `${id}.log`);
  const argv = [
    ...wrapper,
    WAKEDB,
    "serve",
    "--insecure-dev",
    `--node-id=${id}`,
    `--region=${region}`,
    `--listen=127.0.0.1:${port}`,
    `--data-dir=${path.join(directory, id)}`,
    "--store=s3://wakedb",
    `--store-endpoint=http://127.0.0.1:${storePort}`,
    `--threads=${threadCount}`,
    `--memory-limit=${memoryLimit}`,
    ...flags,
  ];
  const child = spawnProcess(argv, log);
  await waitUntil(
    async () => {
      if (child.exitCode !== null)
        throw new Error(`node ${id} exited: ${fs.readFileSync(log, "utf8")}`);
      return (await sendRequest(`${url}/readyz`)).status === 200;
    },
    60000,
    `node ${id} is ready`,
  );
  return { id, region, url, port, log, argv, child, pid: child.pid };
}

export async function waitForMembership(nodes) {
  await waitUntil(
    async () => {
      const listings = await Promise.all(nodes.map((node) => sendAdmin(node, "GET", "/nodes")));
      return listings.every(
        ({ json }) =>
          json?.nodes?.filter(({ state }) => state === "active").length === nodes.length,
      );
    },
    60000,
    "every node sees the others as active",
  );
}

export async function runConcurrently(count, concurrency, runTask) {
  let nextIndex = 0;
  await Promise.all(
    Array.from({ length: concurrency }, async () => {
      while (nextIndex < count) await runTask(nextIndex++);
    }),
  );
}

const agent = new http.Agent({ keepAlive: true, maxFreeSockets: 1024, timeout: 60000 });

/** Runs statements on a new stream. Returns { status, text, isOk }; a timeout or broken connection has status 0. */
export function executeSql(node, database, statements, { timeoutMs = 30000, headers = {} } = {}) {
  const requests = [statements]
    .flat()
    .map((stmt) => ({ type: "execute", stmt: typeof stmt === "string" ? { sql: stmt } : stmt }));
  const body = JSON.stringify({ requests: [...requests, { type: "close" }] });
  return new Promise((resolve) => {
    const finish = (result) => {
      clearTimeout(timer);
      resolve(result);
    };
    const handleError = (error) => finish({ status: 0, text: error.message, isOk: false });
    const options = {
      host: "127.0.0.1",
      port: node.port ?? new URL(node.url).port,
      method: "POST",
      path: `/db/${database}/v3/pipeline`,
      agent,
      headers,
    };
    const request = http.request(options, (response) => {
      let text = "";
      response
        .setEncoding("utf8")
        .on("data", (chunk) => (text += chunk))
        .on("error", handleError)
        .on("end", () =>
          finish({
            status: response.statusCode,
            headers: response.headers,
            text,
            isOk: response.statusCode === 200 && !text.includes('"type":"error"'),
          }),
        );
    });
    const timer = setTimeout(
      () => request.destroy(new Error(`no response within timeoutMs=${timeoutMs}`)),
      timeoutMs,
    );
    request.on("error", handleError).end(body);
  });
}

export function requireSuccess(response) {
  if (!response.isOk)
    throw new Error(`expected success, got ${response.status}: ${response.text.slice(0, 400)}`);
  return response;
}

export const parseRows = (response, index = 0) =>
  JSON.parse(response.text).results[index].response.result.rows.map((row) =>
    row.map((cell) => cell.value),
  );

/**
 * Calls `sendOperation` `load.ratePerSecond` times a second for at most `maxSeconds`, without retries. An operation
 * beyond `maxPendingCount` is not sent, and counts as "unsent". takeWindow() returns and resets the statistics.
 */
export function startLoad(ratePerSecond, maxSeconds, sendOperation, maxPendingCount = 3000) {
  const load = { ratePerSecond, pendingCount: 0 };
  let latencies = [];
  let failures = {};
  let lastError = "";
  let isRunning = true;
  const finished = (async () => {
    let dueCount = 0;
    let previousTime = performance.now();
    for (
      const endTime = previousTime + maxSeconds * 1000;
      isRunning && previousTime < endTime;
      await sleep(2)
    ) {
      const now = performance.now();
      dueCount += (Math.min(now - previousTime, 200) * load.ratePerSecond) / 1000;
      previousTime = now;
      for (; dueCount >= 1; dueCount--) {
        if (load.pendingCount >= maxPendingCount) {
          failures.unsent = (failures.unsent ?? 0) + 1;
          continue;
        }
        load.pendingCount++;
        sendOperation().then((response) => {
          load.pendingCount--;
          if (response.isOk) return latencies.push(performance.now() - now);
          failures[response.status] = (failures[response.status] ?? 0) + 1;
          lastError = response.text.slice(0, 200);
        });
      }
    }
    while (load.pendingCount > 0) await sleep(20);
  })();
  load.takeWindow = () => {
    latencies.sort((left, right) => left - right);
    const getQuantile = (quantile) =>
      Math.round(latencies[Math.floor(latencies.length * quantile)] ?? Infinity);
    const failureCount = Object.values(failures).reduce((sum, count) => sum + count, 0);
    const window = {
      okCount: latencies.length,
      p50Ms: getQuantile(0.5),
      p99Ms: getQuantile(0.99),
      failureCount,
      failures,
      lastError,
    };
    [latencies, failures, lastError] = [[], {}, ""];
    return window;
  };
  load.stop = () => {
    isRunning = false;
    return finished;
  };
  return load;
}

export const formatWindow = ({ okCount, p50Ms, p99Ms, failures, failureCount }) =>
  `${okCount} ok, p50 ${p50Ms} ms, p99 ${p99Ms} ms${failureCount > 0 ? `, failed ${JSON.stringify(failures)}` : ""}`;

/** Returns the counts of the warnings and errors in the nodes' logs, by event name. */
export function countLogEvents(nodes) {
  const counts = {};
  for (const node of nodes) {
    for (const [, event] of fs
      .readFileSync(node.log, "utf8")
      .matchAll(/\b(?:warning|error|critical)\]? +(\w+)/g))
      counts[event] = (counts[event] ?? 0) + 1;
  }
  return counts;
}
