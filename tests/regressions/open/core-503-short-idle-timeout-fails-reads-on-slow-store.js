// Databases with idle_timeout_ms=1000 get one read each through the node that does not own them,
// while the store takes 1.5 s per request. CONTROL=1 keeps the default idle timeout.
import { IS_CONTROL, reportVerdict, runPipeline, sleep } from "../support/harness.js";
import * as core from "../support/proxied_cluster.js";

const STORE_LATENCY_MS = 1500;

const { nodes } = await core.startProxiedCluster(["us-1", "us-2"]);
const databases = [];
for (const name of ["a", "b", "c", "d", "e", "f"]) {
  await core.createDatabase(nodes[0], name, IS_CONTROL ? {} : { idle_timeout_ms: 1000 });
  const ownerId = core.getServingNodeId(
    core.requireSuccess(await runPipeline(nodes[0], name, "CREATE TABLE t(value)")),
  );
  databases.push({ name, entryNode: nodes.find(({ id }) => id !== ownerId) });
}
await sleep(2000);
for (const node of nodes) node.proxy.selectFault = () => ({ responseDelayMs: STORE_LATENCY_MS });
// The attempt timeouts adapt to the latency.
await sleep(10000);
const responses = await Promise.all(
  databases.map(({ name, entryNode }) => runPipeline(entryNode, name, "SELECT count(*) FROM t")),
);
const failures = responses.filter(({ status }) => status !== 200);
for (const { status, text } of failures) console.log(status, text);
reportVerdict(failures.length > 0, `${failures.length} of ${responses.length} reads failed`);
