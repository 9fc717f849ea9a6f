// us-1 substitutes for eu. Then eu returns, and the peer link between the regions is down. Both
// reach both buckets. Clients of us-1 keep overlapping read transactions open. A write through eu-1
// must succeed, after a release or a takeover. CONTROL=1 has no partition.
// Bug id: check-724.
import { IS_CONTROL, reportVerdict, runPipeline, sleep, waitUntil } from "../support/harness.js";
import * as core from "../support/proxied_cluster.js";

const TIMEOUT_MS = 70000;

const {
  nodes: [us, eu],
  network,
} = await core.startProxiedCluster(["us-1", "eu-1"], { hasPeerProxies: true });
const insertRow = (node) => runPipeline(node, "shop", "INSERT INTO t VALUES (1)");
await core.createDatabase(us, "shop", { primary_region: "eu" });
core.requireSuccess(await runPipeline(eu, "shop", "CREATE TABLE t(value)"));
await eu.stop();
await waitUntil(async () => (await insertRow(us)).status === 200, 60000, "us-1 owns shop");

async function runTransactions(durationMs) {
  while (true) {
    const { status, baton } = await runPipeline(us, "shop", ["BEGIN", "SELECT count(*) FROM t"], {
      keepOpen: true,
    });
    await sleep(durationMs);
    if (status === 200) await runPipeline(us, "shop", "COMMIT", { baton });
  }
}
for (const durationMs of [900, 1000, 1100, 1300, 1700]) runTransactions(durationMs);
if (!IS_CONTROL)
  network.blockTraffic(
    () => true,
    () => new Promise(() => {}),
  );
await eu.start();

const startTime = Date.now();
let write;
for (; write?.status !== 200 && Date.now() - startTime < TIMEOUT_MS; await sleep(200))
  write = await insertRow(eu);
reportVerdict(
  write.status !== 200,
  `${Date.now() - startTime} ms after the return of eu, a write through eu-1 has status ${write.status} ${write.json?.message ?? ""}`,
);
