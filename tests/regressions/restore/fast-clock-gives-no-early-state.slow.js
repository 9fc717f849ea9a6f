// One commit on a node whose clock is a day ahead dates all commits of the next day, also on nodes with correct clocks. A restore to a
// timestamp must not succeed without them. CONTROL=1 gives that node a correct clock.
// Bug id: core-16.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { buildPreloadLauncher } from "../support/known_support.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const firstNode = await cluster.addNode("us-1", "us");
await cluster.requireAdmin(firstNode, "PUT", "/databases/shop", {});
await cluster.requireSql(firstNode, "shop", "CREATE TABLE orders (id)");
await cluster.stopNode(firstNode);

const skewedNode = await cluster.addNode("us-2", "us", {
  binary: buildPreloadLauncher({ WALL_CLOCK_OFFSET_MS: IS_CONTROL ? 0 : 24 * 3600 * 1000 }),
  // Like an earlier release, or a majority of fast clocks.
  settings: { max_clock_lead: "48h" },
});
await cluster.requireSql(skewedNode, "shop", "INSERT INTO orders VALUES (0)");
await cluster.stopNode(skewedNode);

// From here on, every clock is correct.
const node = await cluster.addNode("us-3", "us");
for (let id = 1; id <= 100; id++)
  await cluster.requireSql(node, "shop", `INSERT INTO orders VALUES (${id})`);
await sleep(2000);
const timestamp = new Date().toISOString();
await sleep(2000);
await cluster.requireSql(node, "shop", "DELETE FROM orders");

const restore = await cluster.sendAdmin(node, "POST", "/databases/shop/restore", { timestamp });
if (restore.status === 400) reportVerdict(false, `the restore was refused: ${restore.text}`);
const { rows } = await cluster.requireSql(node, "shop", "SELECT count(*) FROM orders WHERE id > 0");
reportVerdict(
  rows[0][0][0] !== "100",
  `the restore got ${restore.status}, and has ${rows[0][0][0]} of the 100 rows that a correct clock dated before its timestamp`,
);
