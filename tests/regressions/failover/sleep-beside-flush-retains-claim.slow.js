// A periodic flush starts together with the sleep of an idle database. It then fails as fenced and closes the primary, which
// forgets its claim: the database stays "awake" without a token. CONTROL=1 makes the periodic flush much later than the sleep.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { IS_CONTROL, reportVerdict, sleep, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const DATABASE_COUNT = 100;
const ROUND_COUNT = 25;
const cluster = await ManualCluster.start({
  settings: { idle_timeout: "500ms", flush_interval: IS_CONTROL ? "60s" : "570ms", threads: 4 },
});
let putDelayMs = 0;
const intercept = async ({ method, url }) => {
  if (method === "PUT" && url.includes("/layers/")) await sleep(putDelayMs);
  return "pass";
};
const node = await cluster.addNode("us-1", "us", { intercept });
await waitUntil(async () => (await cluster.readFormatLevel(node)) >= 4, 30000, "format level 4");
// On one CPU, the thread that is woken for the periodic flush can preempt the one that retains the claim.
const [, cpu] = /Cpus_allowed_list:\s*(\d+)/.exec(fs.readFileSync("/proc/self/status", "utf8"));
execFileSync("taskset", ["--all-tasks", "--pid", "--cpu-list", cpu, `${node.process.pid}`]);
const names = Array.from({ length: DATABASE_COUNT }, (_, index) => `shop${index}`);
for (const name of names) await cluster.requireAdmin(node, "PUT", `/databases/${name}`, {});
putDelayMs = 20;

async function findStuckStatus(name) {
  // A node on one shared CPU may refuse a wake, which has no effect.
  const tryWrite = async () => {
    const { status, errors, text } = await cluster.runSql(node, name, [
      "CREATE TABLE IF NOT EXISTS item (id)",
      "INSERT INTO item VALUES (1)",
    ]);
    if (status === 429) return false;
    if (status !== 200 || errors.some(Boolean)) throw new Error(`${name}: ${status} ${text}`);
    return true;
  };
  await waitUntil(tryWrite, 60000, `${name} accepts a write`);
  await sleep(1200);
  let status;
  for (const deadline = Date.now() + 15000; Date.now() < deadline; await sleep(500)) {
    status = await cluster.requireAdmin(node, "GET", `/databases/${name}`);
    if (status.state === "sleeping") return undefined;
  }
  return status.token === null ? status : undefined;
}
let stuck;
for (let round = 0; round < ROUND_COUNT && !stuck; ++round)
  stuck = (await Promise.all(names.map(findStuckStatus))).find(Boolean);
reportVerdict(
  stuck !== undefined,
  stuck
    ? `after 15 s of status requests, idle ${stuck.name} has state=${stuck.state} owner=${stuck.owner} token=null`
    : "every idle database slept",
);
