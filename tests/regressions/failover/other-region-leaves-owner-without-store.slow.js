// O7: a node loses only its access to the store, and is taken over. Another region still sends it
// the next request for each of its databases, although it lists that node as down.
// The control kills the old owner instead.
// Bug id: core-24.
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
for (let index = 0; index < 2; ++index) await cluster.requireSql(remote, "shop", READ);

if (IS_CONTROL) await cluster.stopNode(owner, "SIGKILL");
else owner.proxy.intercept = () => "reset";
await sleep(10000);
await cluster.requireSql(successor, "shop", WRITE);
await sleep(2000);

const startTime = Date.now();
const { status } = await cluster.runSql(remote, "shop", WRITE);
reportVerdict(
  status !== 200,
  `after the takeover, a write through eu-1 got ${status} in ${Date.now() - startTime} ms`,
);
