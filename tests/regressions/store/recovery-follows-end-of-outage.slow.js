// O8, G9: the timeout of a store request doubles with each unanswered attempt. A database that goes
// to sleep while the store drops requests must not wait for that timeout after the store recovers.
// CONTROL=1 answers with 503 for the same time. MODE=takeover stalls the log requests of a takeover.
// Bug id: core-76.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const OUTAGE_MS = Number(process.env.OUTAGE_S ?? 100) * 1000;
const cluster = await ManualCluster.start();
const owner = await cluster.addNode("us-1", "us", { usesProxy: true });
await cluster.requireAdmin(owner, "PUT", "/databases/shop", {});
await cluster.requireSql(owner, "shop", "CREATE TABLE t(x)");
const survivor = await cluster.addNode("us-2", "us", { usesProxy: true });
await sleep(1000);
let hasOutage = true;
const pattern = process.env.MODE === "takeover" ? /\/(log|streams)\// : /./;
for (const node of cluster.nodes)
  node.proxy.intercept = ({ url }) =>
    !hasOutage || !pattern.test(url) ? "pass" : IS_CONTROL ? 503 : new Promise(() => {});
if (process.env.MODE === "takeover") {
  await cluster.stopNode(owner, "SIGKILL");
  await sleep(500);
  cluster.runSql(survivor, "shop", "SELECT count(*) FROM t");
}
await sleep(OUTAGE_MS);
hasOutage = false;
const endTime = Date.now();
let response;
do
  [response] = await Promise.all([
    cluster.runSql(survivor, "shop", "INSERT INTO t VALUES (1)"),
    sleep(100),
  ]);
while (response.status !== 200 && Date.now() - endTime < 100000);
const elapsedMs = Date.now() - endTime;
reportVerdict(
  elapsedMs > 20000,
  `a write got ${response.status}, ${elapsedMs} ms after the end of an outage of ${OUTAGE_MS} ms`,
);
