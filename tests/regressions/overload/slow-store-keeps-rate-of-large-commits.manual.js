// The store needs 1 s more for each request, without any saturation. Ten databases of one node commit 700 kB each, three times a second.
// The node uploads a few MiB of those records per round trip, so the last commits get 504 or 429. CONTROL=1 omits the delay.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const DATABASE_COUNT = 10;
const COMMIT_COUNT = 750;
const DELAY_MS = Number(process.env.DELAY_MS ?? 1000);
let delayMs = 0;
const cluster = await ManualCluster.start({ settings: { memory_limit: "4GiB" } });
const node = await cluster.addNode("us-1", "us", { intercept: () => sleep(delayMs, "pass") });
const names = Array.from({ length: DATABASE_COUNT }, (_, index) => `d${index}`);
for (const name of names) {
  await cluster.requireAdmin(node, "PUT", `/databases/${name}`, {});
  await cluster.requireSql(node, name, "CREATE TABLE item (body)");
}

if (!IS_CONTROL) delayMs = DELAY_MS;
await sleep(3000);
const startTime = Date.now();
const sql = "REPLACE INTO item (rowid, body) VALUES (1, randomblob(700000))";
const commits = [];
for (let index = 0; index < COMMIT_COUNT; ++index, await sleep(33))
  commits.push(cluster.runSql(node, names[index % DATABASE_COUNT], sql, { timeoutMs: 90000 }));
const responses = await Promise.all(commits);
const failures = responses.filter(({ status, errors }) => status !== 200 || errors[0]);
reportVerdict(
  failures.length > 0,
  `${failures.length} of ${COMMIT_COUNT} commits failed, and the last ended after ${Date.now() - startTime} ms ${failures[0]?.text ?? ""}`,
);
