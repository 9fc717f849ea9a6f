// One region's bucket refuses writes but serves reads. The other region then reports every heartbeat
// of that region as stopped. Its owner still has its lease, but reads through other nodes get 503,
// and all nodes of the region fail /readyz. The control refuses the writes of both buckets.
// Bug id: core-30.
import { IS_CONTROL, reportVerdict, sendRequest, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const READ = "SELECT count(*) FROM t";
const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
for (const id of ["eu-1", "eu-2", "us-1"])
  await cluster.addNode(id, id.slice(0, 2), { usesProxy: true });
const { nodes } = cluster;
await cluster.requireAdmin(nodes[0], "PUT", "/databases/shop");
await cluster.requireSql(nodes[0], "shop", "CREATE TABLE t(x)");
for (const node of [...nodes, ...nodes]) await cluster.requireSql(node, "shop", READ);

for (const node of nodes) {
  node.proxy.intercept = ({ method, url }) =>
    method === "PUT" && (IS_CONTROL || url.startsWith("/bucket-eu/")) ? 503 : "pass";
}
await sleep(8000);

const readiness = await Promise.all(nodes.map((node) => sendRequest(`${node.url}/readyz`)));
const reads = await Promise.all(nodes.map((node) => cluster.runSql(node, "shop", READ)));
reportVerdict(
  [...readiness, ...reads].some(({ status }) => status !== 200),
  nodes
    .map(({ id }, index) => `${id}: readyz ${readiness[index].status}, read ${reads[index].status}`)
    .join("; "),
);
