// Measures a listing, a migration or a purge of a fleet of forks in 12 regions, beside one tenant
// in each region. See docs/benchmarks.md.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, readFileSync } from "node:fs";
import http from "node:http";
import { join } from "node:path";
import { json } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

const [directory, ...steps] = process.argv.slice(2);
const { DATABASE_COUNT = 100_000, WAKEDB = "build/release/wakedb", CONCURRENCY = 0 } = process.env;
const databaseCount = Number(DATABASE_COUNT);
const agent = new http.Agent({ keepAlive: true, timeout: 60_000 });

async function sendRequest(node, method, path, body) {
  const request = http.request(node.url + path, { method, agent }).end(JSON.stringify(body));
  const [response] = await once(request, "response");
  const result = await json(response);
  assert.ok(response.statusCode < 300, `${method} ${path}: ${JSON.stringify(result)}`);
  return result;
}

function callAdmin(node, method, path, body) {
  return sendRequest(node, method, `/admin/v1/${path}`, body);
}

async function executeSql(node, name, sql) {
  const requests = [{ type: "execute", stmt: { sql } }, { type: "close" }];
  const { results } = await sendRequest(node, "POST", `/db/${name}/v2/pipeline`, { requests });
  assert.equal(results[0].type, "ok", JSON.stringify(results[0]));
  return results[0].response.result.rows[0]?.[0].value;
}

async function runConcurrently(count, concurrency, runTask) {
  let nextIndex = 0;
  const runTasks = async () => {
    while (nextIndex < count) await runTask(nextIndex++);
  };
  await Promise.all(Array.from({ length: concurrency }, runTasks));
}

async function startCluster(flags) {
  const { NODE_CPUS, STORE_CPUS } = process.env;
  if (NODE_CPUS) flags.push(`--node-cpus=${NODE_CPUS}`, `--store-cpus=${STORE_CPUS}`);
  const child = spawn(
    WAKEDB,
    ["dev", `--data-dir=${directory}`, "--base-port=0", "--regions=world", ...flags].concat(
      "-- --threads=1 --memory-limit=1GiB --cache-bytes=0".split(" "),
    ),
    { stdio: ["ignore", "ignore", "inherit"] },
  );
  process.on("exit", () => child.kill("SIGKILL"));
  const path = join(directory, "cluster.json");
  for (await sleep(1000); !existsSync(path); await sleep(100)) assert.equal(child.exitCode, null);
  return { child, ...JSON.parse(readFileSync(path)) };
}

// The names of a prefix or a label are spread over all regions.
const makeName = (index) => `tenant${Math.floor(index / 12) % 1000}-${index}`;
const getShard = (index) => Math.floor(index / 12) % 100;

async function buildFleet({ nodes }) {
  for (const node of nodes) {
    const template = `template-${node.region}`;
    await callAdmin(node, "PUT", `databases/${template}`);
    await executeSql(node, template, "CREATE TABLE t AS SELECT 0 AS n");
    await callAdmin(node, "POST", `databases/${template}/sleep`);
    await callAdmin(node, "PUT", `databases/active-${node.region}`, {
      fork_from: { database: template },
    });
  }
  await runConcurrently(databaseCount, 96, (index) => {
    const node = nodes[index % nodes.length];
    return callAdmin(node, "PUT", `databases/${makeName(index)}`, {
      fork_from: { database: `template-${node.region}` },
      labels: { shard: `${getShard(index)}`, tenth: `${getShard(index) % 10}` },
    });
  });
}

async function countListed(node, path) {
  const names = new Set();
  for (let cursor = ""; cursor !== null;) {
    const page = await callAdmin(node, "GET", `${path}&limit=1000&cursor=${cursor}`);
    for (const { name, usage } of page.databases) names.add(usage && name);
    cursor = page.next_cursor;
  }
  return { count: names.size };
}

async function runJob(node, request, expectedCount) {
  const startTime = performance.now();
  let job = await callAdmin(node, "POST", "jobs", { ...request, concurrency: Number(CONCURRENCY) });
  let selectionSeconds;
  while (job.state === "running" && job.phase !== "waiting_for_purges") {
    await sleep(500);
    job = await callAdmin(node, "GET", `jobs/${job.id}`);
    if (job.phase !== "selecting") selectionSeconds ??= (performance.now() - startTime) / 1000;
    process.stderr.write(`${job.done_count}/${job.total_count}\r`);
  }
  assert.deepEqual([job.done_count, job.failures], [expectedCount, []]);
  return { count: job.done_count, concurrency: job.concurrency, selectionSeconds };
}

const allIndexes = Array.from({ length: databaseCount }, (_, index) => index);
const countMatches = (isMatch) => allIndexes.filter(isMatch).length;

function makeListingStep(query, isMatch) {
  return async ({ nodes }) => {
    const result = await countListed(nodes[0], `databases?prefix=tenant${query(nodes)}`);
    assert.equal(result.count, countMatches(isMatch));
    return result;
  };
}

const STEPS = {
  build: buildFleet,
  idle: () => sleep(15_000),
  list: makeListingStep(
    () => "",
    () => true,
  ),
  "list-prefix": makeListingStep(
    () => "7-",
    (index) => makeName(index).startsWith("tenant7-"),
  ),
  "list-region": makeListingStep(
    (nodes) => `&region=${nodes[5].region}`,
    (index) => index % 12 === 5,
  ),
  "list-label": makeListingStep(
    () => "&label=shard:7",
    (index) => getShard(index) === 7,
  ),
  "list-month": ({ nodes }) => countListed(nodes[0], "monthly-usage?prefix=tenant"),
  async migrate({ nodes }) {
    const table = `added_${Date.now()}`;
    const sql = `CREATE TABLE IF NOT EXISTS ${table} (n); INSERT INTO ${table} VALUES (1)`;
    const request = { kind: "migrate", selector: { prefix: "tenant" } };
    const result = await runJob(
      nodes[0],
      { ...request, migration: { name: table, sql } },
      databaseCount,
    );
    await runConcurrently(200, 100, async () => {
      const name = makeName(Math.floor(Math.random() * databaseCount));
      assert.equal(await executeSql(nodes[0], name, `SELECT count(*) FROM ${table}`), "1");
    });
    return result;
  },
  purge: ({ nodes }) =>
    runJob(
      nodes[0],
      { kind: "purge", selector: { labels: { tenth: "3" } } },
      countMatches((index) => getShard(index) % 10 === 3),
    ),
};

function readCpuSeconds(processes) {
  const readTicks = ({ pid }) => {
    const fields = readFileSync(`/proc/${pid}/stat`, "utf8").split(" ");
    return Number(fields[13]) + Number(fields[14]);
  };
  return processes.reduce((sum, process) => sum + readTicks(process), 0) / 100;
}

/** Each tenant sends 20 requests a second, a tenth of them writes. Returns a function to stop. */
function startTenants(nodes) {
  const latencies = { read: [], write: [] };
  let failureCount = 0;
  let tick = 0;
  const timer = setInterval(() => {
    const kind = ++tick % 10 === 0 ? "write" : "read";
    const sql = kind === "read" ? "SELECT n FROM t" : "UPDATE t SET n = n + 1";
    for (const node of nodes) {
      const startTime = performance.now();
      executeSql(node, `active-${node.region}`, sql).then(
        () => latencies[kind].push(performance.now() - startTime),
        () => failureCount++,
      );
    }
  }, 50);
  const getP99 = (values) => values.sort((a, b) => a - b)[Math.floor(0.99 * values.length)];
  return () => {
    clearInterval(timer);
    return { readP99Ms: getP99(latencies.read), writeP99Ms: getP99(latencies.write), failureCount };
  };
}

assert.ok(
  steps.length > 0 && steps.every((step) => step in STEPS),
  `usage: node bench/fleet-jobs.js DIRECTORY ${Object.keys(STEPS).join("|")}...`,
);
const isBuilding = steps[0] === "build";
const cluster = await startCluster(isBuilding ? ["--region-rtt-ms=0"] : ["--store-profile=s3"]);
for (const node of isBuilding ? [] : cluster.nodes)
  await executeSql(node, `active-${node.region}`, "UPDATE t SET n = n + 1");
for (const step of steps) {
  const stopTenants = isBuilding ? () => ({}) : startTenants(cluster.nodes);
  const [nodeStart, storeStart] = [cluster.nodes, [cluster.store]].map(readCpuSeconds);
  const startTime = performance.now();
  const report = {
    step,
    ...(await STEPS[step](cluster)),
    seconds: (performance.now() - startTime) / 1000,
    nodeCpuSeconds: readCpuSeconds(cluster.nodes) - nodeStart,
    storeCpuSeconds: readCpuSeconds([cluster.store]) - storeStart,
    tenants: stopTenants(),
  };
  const round = (key, value) => (typeof value === "number" ? Number(value.toFixed(1)) : value);
  console.log(JSON.stringify(report, round));
}
cluster.child.kill("SIGTERM");
await once(cluster.child, "exit");
agent.destroy();
