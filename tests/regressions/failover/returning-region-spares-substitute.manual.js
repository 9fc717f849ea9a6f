// The only node of eu loses its whole network, and us-1 substitutes for it. The network returns,
// while a client of eu-1 retries a read. us-1 has no fault, and runs transactions on a database of
// its own region. The peer link returns 500 ms after the path to the store, and with CONTROL=1 1 s before it.
// Bug id: core-502.
import { IS_CONTROL, reportVerdict, runPipeline, sleep, waitUntil } from "../support/harness.js";
import * as core from "../support/proxied_cluster.js";

const PEER_LINK_LAG_MS = IS_CONTROL ? -1000 : Number(process.env.PEER_LINK_LAG_MS ?? 500);

const {
  nodes: [us, eu],
  network,
} = await core.startProxiedCluster(["us-1", "eu-1"], { hasPeerProxies: true });
for (const node of [us, eu]) {
  await core.createDatabase(node, node.region, { primary_region: node.region });
  core.requireSuccess(await runPipeline(node, node.region, "CREATE TABLE t(value)"));
}

let restorePeerLink;
network.resetConnections(
  () => true,
  () => new Promise((resolve) => (restorePeerLink = resolve)),
);
eu.proxy.selectFault = () => ({ resetsEarly: true, status: 503 });
await waitUntil(
  async () => (await runPipeline(us, "eu", "INSERT INTO t VALUES (0)")).status === 200,
  60000,
  "us-1 owns eu",
);

let isRunning = true;
const failures = [];
async function runTransactions(name) {
  while (isRunning) {
    let response = await runPipeline(us, name, ["BEGIN IMMEDIATE", "INSERT INTO t VALUES (1)"], {
      keepOpen: true,
    });
    await sleep(200);
    if (response.status === 200)
      response = await runPipeline(us, name, "COMMIT", { baton: response.baton });
    if (response.status !== 200 || response.errors.some(Boolean))
      failures.push(`${name}: ${response.status} ${response.text}`);
  }
}
async function runReads() {
  for (; isRunning; await sleep(20)) await runPipeline(eu, "eu", "SELECT count(*) FROM t");
}
const clients = [runTransactions("us"), runTransactions("eu"), runReads()];
await sleep(3000);
if (failures.length > 0)
  throw new Error(`a transaction failed before the return of eu: ${failures[0]}`);
sleep(Math.max(0, PEER_LINK_LAG_MS)).then(restorePeerLink);
await sleep(Math.max(0, -PEER_LINK_LAG_MS));
eu.proxy.selectFault = () => undefined;
await waitUntil(
  async () => (await core.readMetric(us, "wakedb_failover_primaries")) === 0,
  60000,
  "us-1 has released eu",
);
await sleep(3000);
isRunning = false;
await Promise.all(clients);
const fencedCount = await core.readMetric(us, "wakedb_log_fenced_streams_total");
console.log(failures.join("\n"));
reportVerdict(
  failures.length > 0 && fencedCount > 0,
  `${failures.length} transactions failed on us-1, whose log was sealed ${fencedCount} times`,
);
