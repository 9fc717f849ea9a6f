// A usage counter that a status response has shown must not fall.
// CONTROL=1 stops the node gracefully, and sleeps at format level 2. At level 1 the status shows no usage at all.
// Bug id: known-37.
import { IS_CONTROL, reportVerdict, waitUntil } from "../support/harness.js";
import "../support/known_support.js";
import { ManualCluster } from "../support/ops_cluster.js";

async function measureRowsWritten(formatLevel, interrupt) {
  const cluster = await ManualCluster.start({ settings: { max_format_level: formatLevel } });
  const node = await cluster.addNode("us-1", "us");
  await waitUntil(
    async () => (await cluster.readFormatLevel(node)) === formatLevel,
    20000,
    `the format level is ${formatLevel}`,
  );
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
const crash = await measureRowsWritten(2, async (cluster, node) => {
  await cluster.stopNode(node, IS_CONTROL ? "SIGTERM" : "SIGKILL");
  await cluster.startNode(node);
});
const release = await measureRowsWritten(IS_CONTROL ? 2 : 1, (cluster, node) =>
  cluster.requireAdmin(node, "POST", "/databases/shop/sleep", {}),
);
reportVerdict(
  [crash, release].some(([before, after]) => after < before),
  `rows_written across the restart: ${crash.join(" -> ")}; across the sleep: ${release.join(" -> ")}`,
);
