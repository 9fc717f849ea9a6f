// A node whose clock is 20 s ahead must refuse a write. That commit would date all commits of the next 20 s, also on nodes with
// correct clocks, and a restore to a timestamp in that interval would omit them. CONTROL=1 gives that node a correct clock.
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
  binary: buildPreloadLauncher({ WALL_CLOCK_OFFSET_MS: IS_CONTROL ? 0 : 20000 }),
  settings: { request_timeout: "1s" },
});
const write = await cluster.runSql(skewedNode, "shop", "INSERT INTO orders VALUES (0)");
if (!IS_CONTROL && !(write.status === 503 && write.text.includes("max_clock_lead")))
  reportVerdict(true, `the write on the fast node got ${write.status} ${write.text}`);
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
const { rows } = await cluster.requireSql(node, "shop", "SELECT count(*) FROM orders WHERE id > 0");
reportVerdict(
  rows[0][0][0] !== "100",
  `the restore got ${restore.status}, and has ${rows[0][0][0]} of the 100 rows that a correct clock dated before its timestamp`,
);
