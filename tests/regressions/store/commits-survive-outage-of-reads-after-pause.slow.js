// The store is unavailable for 4 s. After that its PUTs succeed, and its GETs still fail. CONTROL=1 omits the first outage.
// Bug id: last-602.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const INSERT_SQL = "INSERT INTO item VALUES (1)";
const cluster = await ManualCluster.start({ settings: { idle_timeout: "1h" } });
const node = await cluster.addNode("us-1", "us", { usesProxy: true });
await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
await cluster.requireSql(node, "shop", ["CREATE TABLE item (value)", INSERT_SQL]);
await sleep(2000);
if (!IS_CONTROL) node.proxy.intercept = () => 503;
await sleep(4000);
node.proxy.intercept = ({ method }) => (method === "GET" ? 503 : "pass");
const write = await cluster.runSql(node, "shop", INSERT_SQL, { timeoutMs: 15000 });
reportVerdict(
  write.status !== 200 || write.errors.some(Boolean),
  `the write got status ${write.status}: ${write.text.slice(0, 100)}`,
);
