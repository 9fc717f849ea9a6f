// eu-1 loses the store and its region's network, and us-1 still reaches it. eu-2 declares it failed.
// Then us-1 restarts, so it has missed that verdict.
// Every database of eu must work through us-1. CONTROL=1 omits the restart.
// Bug id: check-722.
import { IS_CONTROL, reportVerdict, runPipeline, sleep, waitUntil } from "../support/harness.js";
import * as core from "../support/proxied_cluster.js";

const TIMEOUT_MS = 50000;

const { nodes, network } = await core.startProxiedCluster(["us-1", "eu-1", "eu-2"], {
  hasPeerProxies: true,
});
const [us, failedNode, healthyNode] = nodes;
const names = Array.from({ length: 12 }, (_, index) => `db${index}`);
for (const name of names) {
  await core.createDatabase(us, name, { primary_region: "eu" });
  core.requireSuccess(await runPipeline(us, name, "CREATE TABLE t(value)"));
}

failedNode.proxy.selectFault = () => ({ resetsEarly: true, status: 503 });
network.blockTraffic(
  (sender, receiver) => sender.startsWith("eu") && receiver.startsWith("eu"),
  () => new Promise(() => {}),
);
await waitUntil(
  async () => (await core.readMetric(healthyNode, 'wakedb_cluster_nodes{state="down"}')) === 1,
  60000,
  "eu-2 considers eu-1 down",
);
await sleep(5000);
if (!IS_CONTROL) {
  await us.stop("SIGTERM");
  await us.start();
}
await sleep(8000);

const startTime = Date.now();
const failures = new Map();
await Promise.all(
  names.map(async (name) => {
    do {
      const { status, text } = await runPipeline(us, name, "INSERT INTO t VALUES (1)");
      if (status === 200) return failures.delete(name);
      failures.set(name, `${status} ${text}`);
      await sleep(500);
    } while (Date.now() - startTime < TIMEOUT_MS);
  }),
);
const elapsedMs = Date.now() - startTime;
console.log(
  failures,
  "down nodes at us-1:",
  await core.readMetric(us, 'wakedb_cluster_nodes{state="down"}'),
);
for (const name of names)
  core.requireSuccess(await runPipeline(healthyNode, name, "INSERT INTO t VALUES (2)"));
reportVerdict(
  failures.size > 0,
  `${failures.size} of ${names.length} databases fail through us-1 after ${elapsedMs} ms, and none through eu-2`,
);
