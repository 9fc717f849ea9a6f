// Measures target B1: destroys a cluster during writes, and restores its databases in a new one.
// Usage: node bench/backup-recovery.js --dataset shop-2GB-4096.db. See docs/benchmarks.md.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import os from "node:os";
import path from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";

import { importDatabase, sendAdminRequest } from "../tests/e2e/support/api.js";
import { findFreeAddress, waitUntil, WAKEDB_PATH } from "../tests/e2e/support/processes.js";

const FIRST_BACKUP_TIMEOUT_MS = 600_000;

const { values: options } = parseArgs({
  options: {
    dataset: { type: "string" },
    count: { type: "string", default: "50" },
    "restore-count": { type: "string", default: "12" },
    rate: { type: "string", default: "300" },
    seconds: { type: "string", default: "100" },
    "without-backup": { type: "boolean", default: false },
  },
});
const directory = fs.mkdtempSync(path.join(os.tmpdir(), "wakedb-backup-"));
const children = [];
process.on("SIGTERM", () => process.exit(1));
process.on("exit", () => {
  for (const child of children) child.kill("SIGKILL");
  fs.rmSync(directory, { recursive: true, maxRetries: 10 });
});

function startProcess(...args) {
  children.push(spawn(WAKEDB_PATH, args, { stdio: ["ignore", "ignore", "inherit"] }));
  return children.at(-1);
}

async function startCluster(name, backupUrl) {
  const dataDirectory = path.join(directory, name);
  const { NODE_CPUS, STORE_CPUS } = process.env;
  const child = startProcess(
    ...["dev", "--data-dir", dataDirectory, "--base-port=0", `--regions=${name}`],
    ...["--store-profile=standard", ...(NODE_CPUS ? [`--node-cpus=${NODE_CPUS}`] : [])],
    ...(STORE_CPUS ? [`--store-cpus=${STORE_CPUS}`] : []),
    ...["--", "--cache-bytes=0", "--backup-region=far", "--simulated-rtt-ms=far=80"],
    ...(options["without-backup"] ? [] : [`--backup-store=s3://backup?endpoint=${backupUrl}`]),
  );
  const descriptionPath = path.join(dataDirectory, "cluster.json");
  await waitUntil(`cluster ${name} is ready`, () => fs.existsSync(descriptionPath));
  return { child, ...JSON.parse(fs.readFileSync(descriptionPath)).nodes[0] };
}

async function executeSql(node, name, ...statements) {
  const requests = statements.map((sql) => ({ type: "execute", stmt: { sql } }));
  const response = await fetch(`${node.url}/db/${name}/v2/pipeline`, {
    method: "POST",
    body: JSON.stringify({ requests: [...requests, { type: "close" }] }),
  });
  const { results } = await response.json();
  assert.ok(results?.every((result) => result.type === "ok"));
  return results.at(-2).response.result.rows.map((row) => row[0].value);
}

function formatQuantiles(values) {
  values.sort((left, right) => left - right);
  const format = (quantile) => Math.round(values[Math.floor(quantile * (values.length - 1))]);
  return `p50 ${format(0.5)}, p99 ${format(0.99)}, max ${format(1)} ms`;
}

const backupAddress = await findFreeAddress();
const backupUrl = `http://${backupAddress}`;
const readBackupStatistics = async () => (await fetch(`${backupUrl}/_stats`)).json();
startProcess(
  ...["store", "--data-dir", path.join(directory, "backup"), "--listen", backupAddress],
  ...["--bucket=backup", "--profile=standard", "--threads=1"],
);
await waitUntil("the backup store is ready", readBackupStatistics);
const node = await startCluster("old", backupUrl);
const names = Array.from({ length: Number(options.count) }, (_, index) => `db${index}`);
await importDatabase(node, names[0], options.dataset);
await executeSql(node, names[0], "CREATE TABLE writes (id INTEGER PRIMARY KEY)");
const customerCount = Number(await executeSql(node, names[0], "SELECT max(id) FROM customers"));
for (const name of names.slice(1))
  await sendAdminRequest(node, "PUT", `databases/${name}`, { fork_from: { database: names[0] } });
for (const name of options["without-backup"] ? [] : names) {
  const inspectDatabase = () => sendAdminRequest(node, "GET", `databases/${name}`);
  const isBackupActive = async () => (await inspectDatabase()).backup_status.state === "active";
  await waitUntil(name, isBackupActive, FIRST_BACKUP_TIMEOUT_MS);
}
const initialStatistics = await readBackupStatistics();
console.log(`first backups: ${initialStatistics.put_bytes} bytes`);

// Open loop. The share of database n is about 1 / (n + 1), and each commit changes a random page.
const writes = [];
const reportedLags = [];
const startTime = performance.now();
const sampler = setInterval(async () => {
  const metrics = await (await fetch(`${node.url}/metrics`)).text();
  reportedLags.push(1000 * Number(/^wakedb_backup_lag_seconds (.*)/m.exec(metrics)?.[1] ?? 0));
}, 1000);
for (let id = 0; id < options.rate * options.seconds; ++id) {
  const sendTime = startTime + (1000 * id) / options.rate;
  if (sendTime > performance.now()) await sleep(sendTime - performance.now());
  const write = { id, sendTime, name: names[Math.floor((names.length + 1) ** Math.random()) - 1] };
  writes.push(write);
  const customerId = 1 + Math.floor(Math.random() * customerCount);
  executeSql(
    ...[node, write.name, "BEGIN IMMEDIATE"],
    `UPDATE customers SET version = version + 1 WHERE id = ${customerId}`,
    ...[`INSERT INTO writes VALUES (${id})`, "COMMIT"],
  ).then(
    () => (write.acknowledgementTime = performance.now()),
    () => (write.failureTime = performance.now()),
  );
}
clearInterval(sampler);
const lossTime = performance.now();
process.kill(node.pid, "SIGKILL");
node.child.kill("SIGKILL");
await once(node.child, "exit");
const acknowledged = writes.filter((write) => write.acknowledgementTime);
const failedCount = writes.filter((write) => write.failureTime < lossTime).length;
const latencies = acknowledged.map((write) => write.acknowledgementTime - write.sendTime);
console.log(`${acknowledged.length} commits, ${failedCount} failed: ${formatQuantiles(latencies)}`);
if (options["without-backup"]) process.exit(0);
const { kinds } = await readBackupStatistics();
for (const [kind, { put_count: count }] of Object.entries(kinds))
  console.log(`PUTs of ${kind}: ${count - (initialStatistics.kinds[kind]?.put_count ?? 0)}`);
console.log(`wakedb_backup_lag_seconds: ${formatQuantiles(reportedLags)}`);

const newNode = await startCluster("new", backupUrl);
const answerTimes = [];
const losses = [];
for (const name of names.slice(0, Number(options["restore-count"]))) {
  const restoreTime = performance.now();
  const body = { from_backup: { database: name } };
  await sendAdminRequest(newNode, "PUT", `databases/${name}`, body);
  const query = `SELECT email FROM customers WHERE id = ${Math.ceil(customerCount / 2)}`;
  assert.equal((await executeSql(newNode, name, query)).length, 1);
  answerTimes.push(performance.now() - restoreTime);
  const ids = new Set((await executeSql(newNode, name, "SELECT id FROM writes")).map(Number));
  const own = writes.filter((write) => write.name === name);
  const restored = own.filter((write) => ids.has(write.id));
  const missing = own.filter((write) => write.acknowledgementTime && !ids.has(write.id));
  const lagStartTime = Math.min(lossTime, ...missing.map((write) => write.acknowledgementTime));
  assert.equal(restored.length, ids.size, `${name} has a write that was not sent to it`);
  assert.ok(
    restored.every((write) => write.sendTime <= lagStartTime),
    `${name} has a gap`,
  );
  losses.push(lossTime - lagStartTime);
  // The copies of all databases would not fit on the disk.
  await sendAdminRequest(newNode, "DELETE", `databases/${name}?purge=true`);
}
console.log(`first answer of the busiest database: ${Math.round(answerTimes[0])} ms`);
console.log(`first answer after the restore request: ${formatQuantiles(answerTimes)}`);
console.log(`age of each database's oldest lost write: ${formatQuantiles(losses)}`);
process.exit(0);
