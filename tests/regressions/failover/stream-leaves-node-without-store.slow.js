// H5, G9, O3: a node loses only its access to the store, and is taken over. The other nodes still
// forward its streams to it, where every read fails, and it still passes /readyz.
// The control kills the old owner instead.
// Bug id: core-23.
import { IS_CONTROL, reportVerdict, sendRequest, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const READ = "SELECT count(*) FROM t";
const WRITE = "INSERT INTO t VALUES (1)";
const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const owner = await cluster.addNode("us-1", "us", { usesProxy: true });
await cluster.requireAdmin(owner, "PUT", "/databases/shop");
await cluster.requireSql(owner, "shop", "CREATE TABLE t(x)");
const successor = await cluster.addNode("us-2", "us");
const { baton } = await cluster.requireSql(owner, "shop", READ, { keepOpen: true });

if (IS_CONTROL) await cluster.stopNode(owner, "SIGKILL");
else owner.proxy.intercept = () => "reset";
await sleep(10000);
await cluster.requireSql(successor, "shop", WRITE);
await sleep(2000);

const statuses = [];
while (statuses.length < 4 && !statuses.includes(200))
  statuses.push((await cluster.runSql(successor, "shop", READ, { baton, keepOpen: true })).status);
const readiness = await sendRequest(`${owner.url}/readyz`);
reportVerdict(
  statuses[0] !== 200 || readiness.status === 200,
  `the stream's reads through the new owner got ${statuses}; /readyz of the old owner: ${readiness.status}`,
);
