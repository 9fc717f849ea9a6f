// F8, B9: a node loses only its access to the store, and is taken over. A replica stays subscribed
// to it, and never follows the new owner.
// The control kills the old owner instead.
// Bug id: core-25.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const READ = "SELECT count(*) FROM t";
const WRITE = "INSERT INTO t VALUES (1)";
const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const owner = await cluster.addNode("us-1", "us", { usesProxy: true });
await cluster.requireAdmin(owner, "PUT", "/databases/shop");
await cluster.requireSql(owner, "shop", "CREATE TABLE t(x)");
const successor = await cluster.addNode("us-2", "us");
const remote = await cluster.addNode("eu-1", "eu");

/** Returns whether the replica serves a read with a bound of 2 s within 20 s. */
async function waitForReplica() {
  const headers = { "wakedb-max-staleness-ms": "2000" };
  for (const deadline = Date.now() + 20000; Date.now() < deadline; await sleep(200)) {
    const response = await cluster.runSql(remote, "shop", READ, { headers });
    if (response.headers.get("wakedb-served-by")?.includes("replica")) return true;
  }
  return false;
}
if (!(await waitForReplica())) throw new Error("node eu-1 started no replica");

if (IS_CONTROL) await cluster.stopNode(owner, "SIGKILL");
else owner.proxy.intercept = () => "reset";
await sleep(10000);
await cluster.requireSql(successor, "shop", WRITE);
await sleep(2000);

await cluster.runSql(remote, "shop", READ, { headers: { "wakedb-max-staleness-ms": "2000" } }); // core-24
const isReplicaServing = await waitForReplica();
const { replicas } = await cluster.requireAdmin(successor, "GET", "/databases/shop");
reportVerdict(
  !isReplicaServing,
  `isReplicaServing=${isReplicaServing}; the new owner has ${replicas.length} replicas`,
);
