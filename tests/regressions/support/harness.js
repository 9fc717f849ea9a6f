// Shared by the reproductions: a `wakedb dev` cluster on free loopback ports, requests, and exit codes.
// Exit codes: 0 the promise holds, 1 the bug is present, 2 harness error. CONTROL=1 omits the trigger.
import { spawn } from "node:child_process";
import fs from "node:fs";
import { createRequire } from "node:module";
import os from "node:os";
import path from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { removeDirectory } from "../../e2e/support/directories.js";
import { listCrashes, watchDevCluster, watchProcess } from "./crashes.js";

export { sleep };
export { allocatePort as findFreePort } from "../../history/dist/faults/ports.js";
export const PROJECT_DIRECTORY = fileURLToPath(new URL("../../..", import.meta.url));
const resolveProgram = (variableName, defaultPath) =>
  path.resolve(process.env[variableName] ?? path.join(PROJECT_DIRECTORY, defaultPath));
export const WAKEDB = resolveProgram("WAKEDB", "build/release/wakedb");
export const MINIO = resolveProgram("MINIO", ".deps/conda/bin/minio");
export const HAPROXY = resolveProgram("HAPROXY", ".deps/haproxy/usr/sbin/haproxy");
/** The binary that scripts/build-releases has built. */
export const getReleasePath = (version) =>
  path.join(PROJECT_DIRECTORY, `build/releases/${version}/build/release/wakedb`);
// `make releases` builds it.
export const PREVIOUS_WAKEDB = path.resolve(process.env.PREVIOUS_WAKEDB ?? getReleasePath("0.3.0"));
export const IS_CONTROL = process.env.CONTROL === "1";
/** Loads a package from the project's node_modules, such as "@libsql/client" or "ws". */
export const requirePackage = createRequire(path.join(PROJECT_DIRECTORY, "package.json"));

// The node reads WAKEDB_* variables as settings.
const childEnvironment = Object.fromEntries(
  Object.entries(process.env).filter(([name]) => !name.startsWith("WAKEDB")),
);
const children = new Set();
const temporaryDirectories = [];
process.on("exit", () => {
  for (const child of children) child.kill("SIGKILL");
  if (process.env.KEEP_DATA) return;
  for (const directory of temporaryDirectories) removeDirectory(directory);
});
for (const signal of ["SIGINT", "SIGTERM", "SIGHUP"]) process.on(signal, () => process.exit(2));
for (const event of ["uncaughtException", "unhandledRejection"]) {
  process.on(event, (error) => {
    console.log(error);
    console.log(`harness error: ${error?.message}`);
    process.exit(2);
  });
}

/** A crash explains the absence of most symptoms, so no script passes after one. */
export function reportVerdict(isBugPresent, figure) {
  const crashes = listCrashes();
  if (!isBugPresent && crashes.length > 0) {
    console.log(`harness error: ${crashes.join(", ")}; otherwise ${figure}`.replaceAll("\n", " "));
    process.exit(2);
  }
  // The runner reads only the last line.
  console.log(`${isBugPresent ? "FAIL" : "PASS"}: ${figure}`.replaceAll("\n", " "));
  process.exit(isBugPresent ? 1 : 0);
}

export function createTemporaryDirectory() {
  temporaryDirectories.push(fs.mkdtempSync(path.join(os.tmpdir(), "wakedb-repro-")));
  return temporaryDirectories.at(-1);
}

/** Starts a process that is killed when this one exits. */
export function spawnProcess(argv, logPath, environment = {}, options = {}) {
  const log = fs.openSync(logPath, "a");
  const child = spawn(argv[0], argv.slice(1), {
    env: { ...childEnvironment, ...environment },
    stdio: ["ignore", log, log],
    ...options,
  });
  fs.closeSync(log);
  children.add(child);
  watchProcess(child, logPath);
  child.on("exit", () => children.delete(child));
  return child;
}

export async function waitUntil(predicate, timeoutMs, description) {
  for (const deadline = Date.now() + timeoutMs; !(await predicate()); await sleep(50)) {
    if (Date.now() > deadline)
      throw new Error(`timeoutMs=${timeoutMs} elapsed before: ${description}`);
  }
}

/** Returns cluster.json plus `directory`. `nodeFlags` are added to each `wakedb serve`. */
export async function startCluster({
  regions = "us",
  nodesPerRegion = 1,
  profile = "local",
  rttMs = 0,
  nodeFlags = [],
  memoryLimit = "2GiB",
  devFlags = [],
} = {}) {
  const directory = createTemporaryDirectory();
  const dev = spawnProcess(
    [
      WAKEDB,
      "dev",
      "--data-dir",
      directory,
      "--base-port",
      "0",
      "--regions",
      regions,
      "--nodes-per-region",
      `${nodesPerRegion}`,
      "--store-profile",
      profile,
      "--region-rtt-ms",
      `${rttMs}`,
      ...devFlags,
      "--",
      "--threads=2",
      `--memory-limit=${memoryLimit}`,
      ...nodeFlags,
    ],
    path.join(directory, "dev.log"),
  );
  const clusterFile = path.join(directory, "cluster.json");
  await waitUntil(
    () => {
      if (dev.exitCode !== null)
        throw new Error(
          `wakedb dev exited: ${fs.readFileSync(path.join(directory, "dev.log"), "utf8")}`,
        );
      return fs.existsSync(clusterFile);
    },
    90000,
    "the cluster is ready",
  );
  const cluster = JSON.parse(fs.readFileSync(clusterFile, "utf8"));
  watchDevCluster(cluster, path.join(directory, "dev.log"));
  return { ...cluster, directory };
}

/** Restarts a node of startCluster after its process has exited. */
export async function restartNode(node, extraFlags = []) {
  node.pid = spawnProcess([...node.argv, ...extraFlags], node.log).pid;
  await waitUntil(
    async () => (await sendRequest(`${node.url}/readyz`)).status === 200,
    60000,
    `${node.id} is ready`,
  );
}

/** Returns { status, headers, text, json }. A broken connection or timeout has status 0. An object `body` is sent as JSON. */
export async function sendRequest(url, { method, body, headers = {}, timeoutMs = 60000 } = {}) {
  const isJson = body !== undefined && typeof body === "object" && !Buffer.isBuffer(body);
  try {
    const response = await fetch(url, {
      method: method ?? (body === undefined ? "GET" : "POST"),
      body: isJson ? JSON.stringify(body) : body,
      headers: { ...(isJson && { "content-type": "application/json" }), ...headers },
      signal: AbortSignal.timeout(timeoutMs),
    });
    const text = await response.text();
    let json;
    try {
      json = JSON.parse(text);
    } catch {
      /* Not every response is JSON. */
    }
    return { status: response.status, headers: response.headers, text, json };
  } catch (error) {
    return { status: 0, headers: new Headers(), text: `${error.cause ?? error}` };
  }
}

export const sendAdmin = (node, method, adminPath, body, options = {}) =>
  sendRequest(`${node.url}/admin/v1${adminPath}`, { method, body, ...options });

/** Runs SQL strings or Hrana requests as one pipeline. Adds `baton`, `token`, and per request `rows` and `errors`. */
export async function runPipeline(
  node,
  database,
  requests,
  { baton = null, keepOpen = false, ...options } = {},
) {
  const body = {
    baton,
    requests: [requests]
      .flat()
      .map((request) =>
        typeof request === "string" ? { type: "execute", stmt: { sql: request } } : request,
      ),
  };
  if (!keepOpen) body.requests.push({ type: "close" });
  const response = await sendRequest(`${node.url}/db/${database}/v3/pipeline`, {
    body,
    ...options,
  });
  const results = response.json?.results ?? [];
  return {
    ...response,
    baton: response.json?.baton,
    token: response.headers.get("wakedb-commit-token"),
    errors: results.map((result) => result.error),
    rows: results.map((result) =>
      result.response?.result?.rows?.map((row) =>
        row.map((cell) => cell.value ?? cell.base64 ?? null),
      ),
    ),
  };
}
