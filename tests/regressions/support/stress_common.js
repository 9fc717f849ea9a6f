// Shared by the overload reproductions: resident memory sampling, a probe of another database, and raw HTTP requests.
import fs from "node:fs";
import http from "node:http";
import { runPipeline, sendAdmin, sendRequest, sleep } from "./harness.js";

export const MIB = 1024 * 1024;

/** Returns the field VmRSS or VmHWM of the process in MiB, or 0 after its exit. */
export function readMemoryMib(pid, field = "VmRSS") {
  try {
    return Math.round(
      Number(
        fs.readFileSync(`/proc/${pid}/status`, "utf8").match(new RegExp(`${field}:\\s+(\\d+)`))[1],
      ) / 1024,
    );
  } catch {
    return 0;
  }
}

/** Samples the peak resident memory of `node`, and kills it above `killMib`, as a cgroup limit would. */
export function startMemoryMonitor(node, killMib) {
  const monitor = { peakMib: 0, wasKilled: false };
  const timer = setInterval(() => {
    monitor.peakMib = Math.max(monitor.peakMib, readMemoryMib(node.pid, "VmHWM"));
    if (monitor.peakMib > killMib && !monitor.wasKilled) {
      monitor.wasKilled = true;
      process.kill(node.pid, "SIGKILL");
    }
  }, 10);
  timer.unref();
  return monitor;
}

export async function createDatabase(node, name, statements = [], options = {}) {
  const created = await sendAdmin(node, "PUT", `/databases/${name}`, options);
  if (created.status !== 201)
    throw new Error(`creating ${name} returned ${created.status}: ${created.text}`);
  if (statements.length === 0) return;
  const response = await runPipeline(node, name, statements);
  if (response.status !== 200 || response.errors.some(Boolean))
    throw new Error(`setup of ${name} returned ${response.status}: ${response.text.slice(0, 500)}`);
}

/** Sends `sql` every `intervalMs` until stop(), which returns the counts by status, the maximum latency and one error text. */
export function startProbe(node, database, sql, intervalMs = 100) {
  const result = { counts: {}, totalCount: 0, failureCount: 0, maxLatencyMs: 0, lastError: "" };
  let isRunning = true;
  const finished = (async () => {
    for (; isRunning; await sleep(intervalMs)) {
      const startTime = Date.now();
      const response = await runPipeline(node, database, sql, { timeoutMs: 30000 });
      result.maxLatencyMs = Math.max(result.maxLatencyMs, Date.now() - startTime);
      result.counts[response.status] = (result.counts[response.status] ?? 0) + 1;
      result.totalCount++;
      if (response.status !== 200) {
        result.failureCount++;
        result.lastError = response.text.slice(0, 300);
      }
    }
  })();
  return {
    result,
    async stop() {
      isRunning = false;
      await finished;
      return result;
    },
  };
}

/** Posts JSON and counts the response body without storing it. Returns { status, sizeBytes, head, tail }; status 0 is a broken connection. */
export function postAndDiscard(url, body, { headers = {}, timeoutMs = 120000 } = {}) {
  return new Promise((resolve) => {
    const result = { status: 0, sizeBytes: 0, head: "", tail: "" };
    const request = http.request(
      url,
      {
        method: "POST",
        agent: false,
        headers: { "content-type": "application/json", ...headers },
        signal: AbortSignal.timeout(timeoutMs),
      },
      (response) => {
        response.on("data", (chunk) => {
          if (result.sizeBytes < 400) result.head += chunk.toString("latin1", 0, 400);
          result.tail = (
            result.tail + chunk.toString("latin1", Math.max(0, chunk.length - 400))
          ).slice(-400);
          result.sizeBytes += chunk.length;
        });
        response.on("end", () => resolve({ ...result, status: response.statusCode }));
        response.on("error", () => resolve(result));
      },
    );
    request.on("error", () => resolve(result));
    request.end(typeof body === "string" || Buffer.isBuffer(body) ? body : JSON.stringify(body));
  });
}

export const makePipelineBody = (statements) => ({
  requests: [...statements.map((sql) => ({ type: "execute", stmt: { sql } })), { type: "close" }],
});

export function countBy(values) {
  const counts = {};
  for (const value of values) counts[value] = (counts[value] ?? 0) + 1;
  return JSON.stringify(counts);
}

export async function readMetric(node, name) {
  return Number(
    (await sendRequest(`${node.url}/metrics`)).text.match(
      new RegExp(`^${name} (\\S+)`, "m"),
    )?.[1] ?? NaN,
  );
}

/** Returns { owner, other }: the node that serves `database` as its primary, and another node. */
export async function findOwner(cluster, database) {
  const response = await runPipeline(cluster.nodes[0], database, "SELECT 1");
  const ownerId = response.headers.get("wakedb-served-by")?.match(/node=([^;]+)/)[1];
  if (!ownerId) throw new Error(`no owner of ${database}: ${response.status} ${response.text}`);
  return {
    owner: cluster.nodes.find((node) => node.id === ownerId),
    other: cluster.nodes.find((node) => node.id !== ownerId),
  };
}
