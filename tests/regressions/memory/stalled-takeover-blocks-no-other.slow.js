// O7, M6: the takeover of a moved database, whose former region's bucket refuses PUTs, keeps the node's only permit
// for large tails. The other databases of the crashed node, which use a healthy bucket, are not taken over.
// CONTROL=1 has the same outage, but does not query the moved database.
// Bug id: core-75.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const WRITE = "CREATE TABLE t AS SELECT randomblob(1500000)";
const READ = "SELECT count(*) FROM t";
const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
let hasOutage = false;
// A refused relocation record stands for a copy that has not finished.
const intercept = ({ method, url }) =>
  method === "PUT" && (url.includes("/relocated/") || (hasOutage && url.startsWith("/bucket-eu")))
    ? 503
    : "pass";
const remoteNode = await cluster.addNode("eu-1", "eu");
const owner = await cluster.addNode("us-1", "us", { usesProxy: true });
owner.proxy.intercept = intercept;
await cluster.requireAdmin(owner, "PUT", "/databases/shop", { primary_region: "us" });
await cluster.requireAdmin(remoteNode, "PUT", "/databases/moved", { primary_region: "eu" });
await cluster.requireAdmin(remoteNode, "PATCH", "/databases/moved", { primary_region: "us" });
for (const name of ["shop", "moved"]) await cluster.requireSql(owner, name, WRITE);
const survivor = await cluster.addNode("us-2", "us", { usesProxy: true });
survivor.proxy.intercept = intercept;
await sleep(1000);

hasOutage = true;
await cluster.stopNode(owner, "SIGKILL");
await sleep(3000);
if (!IS_CONTROL) await cluster.runSql(survivor, "moved", READ, { timeoutMs: 3000 });
const startTime = Date.now();
let response;
do response = await cluster.runSql(survivor, "shop", READ);
while (response.status !== 200 && Date.now() - startTime < 45000);
const elapsedMs = Date.now() - startTime;
hasOutage = false;
const laterResponse = await cluster.runSql(survivor, "shop", READ);
reportVerdict(
  response.status !== 200,
  `a database of the healthy bucket got ${response.status} ${response.json?.message ?? ""} after ${elapsedMs} ms, and ${laterResponse.status} after the outage`,
);
