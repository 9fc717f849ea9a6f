// A cluster has one node at a time. One of them commits with a clock that is ahead by less than max_clock_lead, so the next node's
// commits are dated too late, and a fork at a timestamp lacks them. CONTROL=1 gives that node a correct clock.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { buildPreloadLauncher } from "../support/known_support.js";
import { ManualCluster } from "../support/ops_cluster.js";

const LEAD_MS = 25000;
const cluster = await ManualCluster.start({ settings: { max_clock_lead: "28s" } });
const firstNode = await cluster.addNode("us-1", "us");
await cluster.requireAdmin(firstNode, "PUT", "/databases/shop", {});
await cluster.requireSql(firstNode, "shop", "CREATE TABLE orders (id)");
await cluster.stopNode(firstNode);
const skewedNode = await cluster.addNode("us-2", "us", {
  binary: buildPreloadLauncher({ WALL_CLOCK_OFFSET_MS: IS_CONTROL ? 0 : LEAD_MS }),
});
await cluster.requireSql(skewedNode, "shop", "INSERT INTO orders VALUES (1)");
await cluster.stopNode(skewedNode);

const node = await cluster.addNode("us-3", "us");
await cluster.requireSql(node, "shop", "INSERT INTO orders VALUES (2)");
await sleep(100);
const timestamp = new Date().toISOString();
await sleep(3000);
await cluster.requireAdmin(node, "PUT", "/databases/copy", {
  fork_from: { database: "shop", timestamp },
});
const { rows } = await cluster.requireSql(node, "copy", "SELECT count(*) FROM orders");
reportVerdict(rows[0][0][0] !== "2", `the fork has ${rows[0][0][0]} of 2 earlier rows`);
