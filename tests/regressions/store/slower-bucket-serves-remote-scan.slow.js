// The only node of `us` stops, `eu` takes its database over, and the bucket of `us` then needs 600 ms
// for each request. It has no queue. CONTROL=1 has that latency from the start of the node of `eu`.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const LATENCY_MS = 600;
let isSlow = IS_CONTROL;
const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const usNode = await cluster.addNode("us-1", "us");
const euNode = await cluster.addNode("eu-1", "eu", {
  intercept: ({ url }) =>
    isSlow && url.startsWith("/bucket-us") ? sleep(LATENCY_MS, "pass") : "pass",
});
await cluster.requireAdmin(usNode, "PUT", "/databases/shop", {});
await cluster.requireSql(usNode, "shop", [
  "CREATE TABLE item (id INTEGER PRIMARY KEY, value)",
  "INSERT INTO item SELECT value, randomblob(1000) FROM generate_series(1, 30000)",
]);
await cluster.requireAdmin(usNode, "POST", "/databases/shop/sleep", { drop_cache: true });
await cluster.stopNode(usNode);
isSlow = true;
await sleep(15000);
for (let index = 1; index <= 10; ++index)
  await cluster.runSql(euNode, "shop", `SELECT length(value) FROM item WHERE id = ${index * 2900}`);

const startTime = Date.now();
const scan = await cluster.runSql(euNode, "shop", "SELECT sum(length(hex(value))) FROM item", {
  timeoutMs: 90000,
});
reportVerdict(
  scan.rows[0]?.[0][0] !== "60000000",
  `a scan of 30 MB got ${scan.status} after ${Date.now() - startTime} ms ${scan.json?.message ?? ""}`,
);
