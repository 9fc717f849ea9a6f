// Measures interactive transactions through an ORM, with the users spread over several processes.
// See docs/benchmarks.md.

import { fork } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { parseArgs } from "node:util";

import { createClient } from "@libsql/client";

import { DRIVERS } from "./drivers.js";

const PRODUCT_COUNT = 1000;
const { values: options } = parseArgs({
  options: {
    cluster: { type: "string" },
    orm: { type: "string", default: "drizzle" },
    mode: { type: "string", default: "locking" },
    users: { type: "string", default: "100" },
    processes: { type: "string", default: "4" },
    seconds: { type: "string", default: "8" },
    "warmup-seconds": { type: "string", default: "6" },
    remote: { type: "boolean", default: false },
    websocket: { type: "boolean", default: false },
  },
});
const seconds = Number(options.seconds);
const sum = (values) => values.reduce((total, value) => total + value, 0);

async function receiveMessage(channel) {
  const [message] = await once(channel, "message");
  return message;
}

async function runClientProcess() {
  const { url, userIds } = await receiveMessage(process);
  const drivers = await Promise.all(userIds.map(() => DRIVERS[options.orm](url)));
  process.send("ready");
  const { startTime } = await receiveMessage(process);
  const endTime = startTime + 1000 * seconds;
  const result = { latencies: [], orderCount: 0, orderIdSum: 0, conflictCount: 0 };
  async function runCheckout(driver, userId) {
    const productId = 1 + Math.floor(Math.random() * PRODUCT_COUNT);
    for (; ; ++result.conflictCount) {
      try {
        return await driver(userId, productId);
      } catch (error) {
        if (!/SQLITE_BUSY|conflict/.test(`${error.message} ${error.cause?.message}`)) throw error;
      }
    }
  }
  async function runUser(driver, index) {
    while (Date.now() < endTime) {
      const beginTime = performance.now();
      const orderId = await runCheckout(driver, userIds[index]);
      result.orderIdSum += orderId;
      ++result.orderCount;
      if (Date.now() >= startTime && Date.now() < endTime)
        result.latencies.push(performance.now() - beginTime);
    }
  }
  const users = Promise.all(drivers.map(runUser));
  await sleep(startTime - Date.now());
  const startUsage = process.cpuUsage();
  await sleep(endTime - Date.now());
  result.cpuSeconds = sum(Object.values(process.cpuUsage(startUsage))) / 1e6;
  await users;
  process.send(result, () => process.exit());
}

async function readCpuSeconds(nodes) {
  const texts = await Promise.all(
    nodes.map(async (node) => (await fetch(`${node.url}/metrics`)).text()),
  );
  return sum(texts.map((text) => Number(/^process_cpu_seconds_total (.+)$/m.exec(text)[1])));
}

async function createDatabase(node) {
  const name = `orm-${Date.now()}`;
  const response = await fetch(`${node.url}/admin/v1/databases/${name}`, {
    method: "PUT",
    body: JSON.stringify({ primary_region: node.region, transaction_mode: options.mode }),
  });
  if (!response.ok) throw new Error(`cannot create database ${name}: ${await response.text()}`);
  const client = createClient({ url: `${node.url}/db/${name}/` });
  await client.executeMultiple(`
    CREATE TABLE products (id INTEGER PRIMARY KEY, stock INTEGER, price INTEGER);
    CREATE TABLE orders (id INTEGER PRIMARY KEY, user_id INTEGER, total INTEGER);
    CREATE TABLE items (order_id INTEGER, product_id INTEGER);
    WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT ${PRODUCT_COUNT})
    INSERT INTO products SELECT i, 0, 5 FROM n`);
  return { name, client };
}

async function verifyOrders(client, results) {
  const { rows } = await client.execute(`
    SELECT count(*), sum(id), (SELECT sum(order_id) FROM items), (SELECT -sum(stock) FROM products)
    FROM orders`);
  const orderCount = sum(results.map((result) => result.orderCount));
  const orderIdSum = sum(results.map((result) => result.orderIdSum));
  const expected = [orderCount, orderIdSum, orderIdSum, orderCount].join();
  const actual = Array.from(rows[0]).join();
  if (actual !== expected) throw new Error(`the database has ${actual}, expected ${expected}`);
}

async function startClientProcess(url, processIndex) {
  const child = fork(fileURLToPath(import.meta.url), process.argv.slice(2));
  child.on("exit", (status) => status === 0 || process.exit(1));
  const userIds = [...Array(Number(options.users)).keys()].filter(
    (userId) => userId % Number(options.processes) === processIndex,
  );
  child.send({ url, userIds });
  await receiveMessage(child);
  return child;
}

async function runBenchmark() {
  if (!options.cluster) throw new Error("--cluster must name the cluster.json of wakedb dev");
  if (!Object.hasOwn(DRIVERS, options.orm))
    throw new Error(`--orm must be one of ${Object.keys(DRIVERS).join(", ")}`);
  const { nodes } = JSON.parse(readFileSync(options.cluster, "utf8"));
  const clientNode = options.remote ? nodes.at(-1) : nodes[0];
  if (options.remote && clientNode.region === nodes[0].region)
    throw new Error("--remote needs a cluster with 2 regions");
  const { name, client } = await createDatabase(nodes[0]);
  const url = `${clientNode.url}/db/${name}/`.replace(/^http/, options.websocket ? "ws" : "http");
  const children = await Promise.all(
    Array.from({ length: Number(options.processes) }, (_, index) => startClientProcess(url, index)),
  );
  const startTime = Date.now() + 1000 * Number(options["warmup-seconds"]);
  for (const child of children) child.send({ startTime });
  const pendingResults = Promise.all(children.map(receiveMessage));
  await sleep(startTime - Date.now());
  const startCpuSeconds = await readCpuSeconds(nodes);
  await sleep(1000 * seconds);
  const nodeCpuSeconds = (await readCpuSeconds(nodes)) - startCpuSeconds;
  const results = await pendingResults;
  await verifyOrders(client, results);

  const latencies = results.flatMap((result) => result.latencies).sort((a, b) => a - b);
  const clientCpuSeconds = sum(results.map((result) => result.cpuSeconds));
  const headline = {
    per_second: latencies.length / seconds,
    p50_ms: latencies[Math.floor(0.5 * latencies.length)],
    p99_ms: latencies[Math.floor(0.99 * latencies.length)],
    conflicts: sum(results.map((result) => result.conflictCount)),
    client_cores: clientCpuSeconds / seconds,
    client_cpu_ms: (1000 * clientCpuSeconds) / latencies.length,
    node_cpu_ms: (1000 * nodeCpuSeconds) / latencies.length,
  };
  const fields = Object.entries(headline).map(([key, value]) => `${key}=${+value?.toFixed(2)}`);
  console.log(fields.join(" "));
}

await (process.send ? runClientProcess() : runBenchmark());
