// The store refuses the log PUTs of one node, but accepts its heartbeats. Another node must take its database over.
// CONTROL=1 refuses all its PUTs.
// Bug id: core-78.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { startProbe } from "../support/stress_common.js";

const READ = "/*+ max_staleness_ms=3000 */ SELECT count(*) FROM t";
const WRITE = "INSERT INTO t VALUES (1)";
const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const owner = await cluster.addNode("us-1", "us", { usesProxy: true });
const replicaNode = await cluster.addNode("eu-1", "eu");
await cluster.requireAdmin(owner, "PUT", "/databases/shop", { primary_region: "us" });
await cluster.requireSql(owner, "shop", "CREATE TABLE t(x)");
const otherNode = await cluster.addNode("us-2", "us");
const startProbes = () => [
  startProbe(replicaNode, "shop", READ),
  startProbe(otherNode, "shop", WRITE),
];
startProbes();
await sleep(2000);
owner.proxy.intercept = ({ method, url }) =>
  method === "PUT" && (IS_CONTROL || url.includes("/log/")) ? 503 : "pass";
await sleep(15000);
const probes = startProbes();
await sleep(5000);
const [reads, writes] = await Promise.all(probes.map((probe) => probe.stop()));
reportVerdict(
  reads.failureCount + writes.failureCount > 0,
  `after 15 s, replica reads: ${JSON.stringify(reads.counts)}; writes: ${JSON.stringify(writes.counts)}`,
);
