// The store needs 3 s more for each PUT, without any saturation, and answers GETs as before. Twenty databases of one node commit 40 kB
// each, 3 MB/s in total. The bulk window stays near 512 KiB, so commits queue until they fail. CONTROL=1 omits the delay.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const DATABASE_COUNT = 20;
const DELAY_MS = Number(process.env.DELAY_MS ?? 3000);
const COMMIT_BYTES = Number(process.env.COMMIT_BYTES ?? 40000);
const INTERVAL_MS = COMMIT_BYTES / 3000;
const DURATION_MS = 25000;
let delayMs = 0;
const cluster = await ManualCluster.start({ settings: { memory_limit: "2GiB" } });
const node = await cluster.addNode("us-1", "us", {
  intercept: ({ method }) =>
    sleep(method === "PUT" || process.env.DELAYS_GETS ? delayMs : 0, "pass"),
});
const names = Array.from({ length: DATABASE_COUNT }, (_, index) => `d${index}`);
for (const name of names) {
  await cluster.requireAdmin(node, "PUT", `/databases/${name}`, {});
  await cluster.requireSql(node, name, "CREATE TABLE item (body)");
}

if (!IS_CONTROL) delayMs = DELAY_MS;
const sql = `REPLACE INTO item (rowid, body) VALUES (1, randomblob(${COMMIT_BYTES}))`;
async function runCommit(name) {
  const sendTime = Date.now();
  const response = await cluster.runSql(node, name, sql, { timeoutMs: 60000 });
  return { ...response, latencyMs: Date.now() - sendTime };
}
const commits = [];
for (const startTime = Date.now(); commits.length * INTERVAL_MS < DURATION_MS;) {
  commits.push(runCommit(names[commits.length % DATABASE_COUNT]));
  await sleep(Math.max(0, startTime + commits.length * INTERVAL_MS - Date.now()));
}
const responses = await Promise.all(commits);
const failures = responses.filter(({ status, errors }) => status !== 200 || errors[0]);
const latencies = responses.map(({ latencyMs }) => latencyMs).sort((left, right) => left - right);
const medianMs = latencies[latencies.length >> 1];
reportVerdict(
  failures.length > 0,
  `${failures.length} of ${commits.length} commits failed; p50 ${medianMs} ms, max ${latencies.at(-1)} ms ${failures[0]?.text ?? ""}`,
);
