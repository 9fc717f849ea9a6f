// The only node's clock is a minute behind, so it dates commits by the store's, which has whole seconds. A fork at a timestamp then has
// later commits. CONTROL=1 gives the node a correct clock.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { buildPreloadLauncher } from "../support/known_support.js";
import { ManualCluster } from "../support/ops_cluster.js";

const FORK_COUNT = 10;
const cluster = await ManualCluster.start();
const node = await cluster.addNode("us-1", "us", {
  binary: buildPreloadLauncher({ WALL_CLOCK_OFFSET_MS: IS_CONTROL ? 0 : -60000 }),
});
await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
await cluster.requireSql(node, "shop", "CREATE TABLE orders (id)");
await sleep(3000);
const timestamps = [];
for (let id = 0; id < FORK_COUNT; ++id) {
  timestamps.push(new Date().toISOString());
  await sleep(5);
  await cluster.requireSql(node, "shop", `INSERT INTO orders VALUES (${id})`);
  await sleep(100);
}
await sleep(3000);
let lateCount = 0;
for (const [id, timestamp] of timestamps.entries()) {
  await cluster.requireAdmin(node, "PUT", `/databases/copy${id}`, {
    fork_from: { database: "shop", timestamp },
  });
  const { rows } = await cluster.requireSql(node, `copy${id}`, "SELECT count(*) FROM orders");
  if (Number(rows[0][0][0]) > id) ++lateCount;
}
reportVerdict(lateCount > 0, `${lateCount} of ${FORK_COUNT} forks have a later commit`);
