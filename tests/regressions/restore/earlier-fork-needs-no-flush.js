// docs/operations.md, "Damaged objects", step 3, for a database whose node crashed with unflushed commits.
// CONTROL=1 stops the node with SIGTERM, so that it flushes from its cache.
// Bug id: ops-14.
import { IS_CONTROL, reportVerdict, sendRequest, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("us-1", "us");
await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
await cluster.requireSql(node, "shop", "CREATE TABLE orders AS SELECT 1 AS total");
await cluster.requireAdmin(node, "POST", "/databases/shop/sleep", {});
await sleep(50);
const timestamp = new Date().toISOString();
await sleep(50);
const earlierKeys = await cluster.listKeys("us", /\/layers\//);
await cluster.requireSql(
  node,
  "shop",
  "CREATE TABLE files AS WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r LIMIT 30000) SELECT i, randomblob(100) AS body FROM r",
);
await cluster.requireAdmin(node, "POST", "/databases/shop/sleep", {});
const [key] = (await cluster.listKeys("us", /\/layers\//)).filter(
  (candidate) => !earlierKeys.includes(candidate),
);
await cluster.requireSql(node, "shop", "UPDATE files SET i = i + 1 WHERE rowid % 50 = 0");

// Several page blocks, so that at least one is absent from the wake pack.
const url = cluster.buildObjectUrl("us", key);
const bytes = Buffer.from(await (await fetch(url)).arrayBuffer());
for (let offset = 200000; offset < 2900000; offset += 300000) bytes[offset] ^= 1;
await sendRequest(url, { method: "PUT", body: bytes });
await cluster.stopNode(node, IS_CONTROL ? "SIGTERM" : "SIGKILL");
await cluster.startNode(node);

const verification = await cluster.runCli(node, "verify", "shop");
if (!verification.stderr.includes(key))
  throw new Error(`verify does not name ${key}: ${verification.stderr}`);
const fork = await cluster.runCli(node, "fork", "shop", "recovered", "--timestamp", timestamp);
reportVerdict(
  fork.exitCode !== 0,
  `fork at a time before the damaged layer was written: exit code ${fork.exitCode} ${fork.stderr}`,
);
