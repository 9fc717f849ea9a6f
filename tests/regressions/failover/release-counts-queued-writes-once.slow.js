// U2: writes that wait for the write lock during a release are counted by both primaries.
// Bug id: core-20.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const WRITE_COUNT = 100;
const cluster = await ManualCluster.start();
const node = await cluster.addNode("us-1", "us");
const readRequestCount = async () =>
  (await cluster.requireAdmin(node, "GET", "/databases/shop")).usage.requests;
await cluster.requireAdmin(node, "PUT", "/databases/shop");
await cluster.requireSql(node, "shop", "CREATE TABLE t(x)");
const initialCount = await readRequestCount();

const { baton } = await cluster.requireSql(node, "shop", "BEGIN IMMEDIATE", { keepOpen: true });
const sentCount = 2 + WRITE_COUNT;
const writes = Array.from({ length: WRITE_COUNT }, () =>
  cluster.requireSql(node, "shop", "INSERT INTO t VALUES (1)"),
);
await sleep(500);
const release = IS_CONTROL || cluster.requireAdmin(node, "POST", "/databases/shop/sleep");
// Holds the write lock until the release stops it after 5 s, or until the client disconnects.
await cluster.runSql(
  node,
  "shop",
  "INSERT INTO t WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s) SELECT max(i) FROM s",
  { baton, timeoutMs: 6500 },
);
await Promise.all([release, ...writes]);
await cluster.requireAdmin(node, "POST", "/databases/shop/sleep");
const requestCount = (await readRequestCount()) - initialCount;
reportVerdict(
  requestCount > sentCount,
  `usage.requests rose by ${requestCount} for ${sentCount} requests`,
);
