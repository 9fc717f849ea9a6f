// The store needs 250 ms more for each request, and never answers one of 100 PUTs. Ten databases of one node commit small rows, 40 a second in total.
// The log then hedges no slot, and each timeout triples the next one, up to 10 s. CONTROL=1 answers every PUT.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const DATABASE_COUNT = 10;
const DELAY_MS = Number(process.env.DELAY_MS ?? 250);
const DROP_PERIOD = Number(process.env.DROP_PERIOD ?? 100);
const INTERVAL_MS = 25;
const DURATION_MS = 40000;
let isSlow = false;
let putCount = 0;
const cluster = await ManualCluster.start();
const node = await cluster.addNode("us-1", "us", {
  intercept({ method }) {
    if (!isSlow) return "pass";
    const isDropped = !IS_CONTROL && method === "PUT" && ++putCount % DROP_PERIOD === 0;
    return isDropped ? new Promise(() => {}) : sleep(DELAY_MS, "pass");
  },
});
const names = Array.from({ length: DATABASE_COUNT }, (_, index) => `d${index}`);
for (const name of names) {
  await cluster.requireAdmin(node, "PUT", `/databases/${name}`, {});
  await cluster.requireSql(node, name, "CREATE TABLE item (body)");
}

isSlow = true;
async function runCommit(name) {
  const sendTime = Date.now();
  const response = await cluster.runSql(node, name, "INSERT INTO item VALUES (1)", {
    timeoutMs: 60000,
  });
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
const getQuantile = (fraction) => latencies[Math.floor(fraction * latencies.length)];
reportVerdict(
  failures.length > 0 || getQuantile(0.99) > 3000,
  `${failures.length} of ${commits.length} commits failed; p50 ${getQuantile(0.5)} ms, p90 ${getQuantile(0.9)} ms, p99 ${getQuantile(0.99)} ms ${failures[0]?.text ?? ""}`,
);
