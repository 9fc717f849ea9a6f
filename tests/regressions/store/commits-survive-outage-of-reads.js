// A node whose bucket throttles every GET must keep committing, also after its lease has ended between two commits.
// CONTROL=1 omits the outage.
// Bug id: usage-601.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const COMMIT_COUNT = 2;
const cluster = await ManualCluster.start({
  // No heartbeat times out on a busy machine, because its retry would need a GET.
  settings: { heartbeat_interval: "5s", failure_timeout: "30s" },
});
const node = await cluster.addNode("us-1", "us", { usesProxy: true });
await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
await cluster.requireSql(node, "shop", "CREATE TABLE item (id)");
await cluster.requireSql(node, "shop", "INSERT INTO item VALUES (0)");

node.proxy.intercept = ({ method }) => (method === "GET" && !IS_CONTROL ? 503 : "pass");
const statuses = [];
for (let index = 0; index < COMMIT_COUNT; ++index) {
  await sleep(1500);
  statuses.push((await cluster.runSql(node, "shop", "INSERT INTO item VALUES (1)")).status);
}
reportVerdict(
  statuses.some((status) => status !== 200),
  `the commits got ${statuses.join(", ")}`,
);
