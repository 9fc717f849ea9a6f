// Automatic failover is off. Every node of eu loses its path to the store, and still answers its
// peers. The bucket of eu is available, and the operator moves a database from eu to us, as the
// runbook for a lost region says. CONTROL=1 kills the nodes of eu instead.
// Bug id: check-721.
import { IS_CONTROL, reportVerdict, runPipeline, sendAdmin, sleep } from "../support/harness.js";
import * as core from "../support/proxied_cluster.js";

const TIMEOUT_MS = 60000;

const { nodes } = await core.startProxiedCluster(["us-1", "eu-1", "eu-2"], {
  flags: ["--region-failover-timeout=0s"],
});
const [us, ...euNodes] = nodes;
await core.createDatabase(us, "shop", { primary_region: "eu" });
core.requireSuccess(await runPipeline(euNodes[0], "shop", "CREATE TABLE t(value)"));
for (const node of euNodes) {
  if (IS_CONTROL) await node.stop();
  else node.proxy.selectFault = () => ({ resetsEarly: true, status: 503 });
}
await sleep(8000);

const startTime = Date.now();
let move, write;
while (Date.now() - startTime < TIMEOUT_MS && write?.status !== 200) {
  if (move?.status !== 200)
    move = await sendAdmin(us, "PATCH", "/databases/shop", { primary_region: "us" });
  write = await runPipeline(us, "shop", "INSERT INTO t VALUES (1)");
  console.log(
    `${Date.now() - startTime} ms: move ${move.status} ${move.json?.message ?? ""}, write ${write.status} ${write.json?.message ?? ""}`,
  );
  await sleep(500);
}
reportVerdict(
  write.status !== 200,
  `after ${Date.now() - startTime} ms, the move has status ${move.status} and a write ${write.status}`,
);
