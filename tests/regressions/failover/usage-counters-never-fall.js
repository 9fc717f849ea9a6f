// A usage counter that a status response has shown must not fall.
// CONTROL=1 stops the node gracefully.
// Bug id: known-37.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import "../support/known_support.js";
import { ManualCluster } from "../support/ops_cluster.js";

async function measureRowsWritten(interrupt) {
  const cluster = await ManualCluster.start();
  const node = await cluster.addNode("us-1", "us");
  await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
  await cluster.requireSql(node, "shop", [
    "CREATE TABLE item (label)",
    ...Array(100).fill("INSERT INTO item VALUES (1)"),
  ]);
  const readCounter = async () =>
    (await cluster.requireAdmin(node, "GET", "/databases/shop")).usage?.rows_written ?? 0;
  const before = await readCounter();
  await interrupt(cluster, node);
  await cluster.requireSql(node, "shop", "SELECT count(*) FROM item");
  return [before, await readCounter()];
}
const crash = await measureRowsWritten(async (cluster, node) => {
  await cluster.stopNode(node, IS_CONTROL ? "SIGTERM" : "SIGKILL");
  await cluster.startNode(node);
});
const release = await measureRowsWritten((cluster, node) =>
  cluster.requireAdmin(node, "POST", "/databases/shop/sleep", {}),
);
reportVerdict(
  [crash, release].some(([before, after]) => after < before),
  `rows_written across the restart: ${crash.join(" -> ")}; across the sleep: ${release.join(" -> ")}`,
);
