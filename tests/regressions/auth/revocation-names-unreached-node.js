// The response to a revocation or deletion must name a node that it has not reached, and say when it takes effect there.
// Bug id: ops-170.
import { reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const node = await cluster.addNode("us-1", "us");
const peer = await cluster.addNode("eu-1", "eu");
await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
const revokeTokens = () => cluster.requireAdmin(node, "POST", "/databases/shop/revoke-tokens", {});
const completeReport = await revokeTokens();

await cluster.stopNode(peer, "SIGKILL");
const requestTime = Date.now();
const reports = [
  await revokeTokens(),
  await cluster.requireAdmin(node, "DELETE", "/databases/shop"),
];
const isReported = (report) =>
  report.unreached_nodes?.join() === "eu-1" &&
  Date.parse(report.revocation_effective_at) >= requestTime + 60000;
reportVerdict(
  "unreached_nodes" in completeReport || !reports.every(isReported),
  JSON.stringify(
    [completeReport, ...reports].map((report) => [
      report.unreached_nodes,
      report.revocation_effective_at,
    ]),
  ),
);
