// One database has a damaged layer and unflushed commits. A purge of another, healthy database of that node fails.
// CONTROL=1 damages nothing.
// Bug id: ops-25.
import { IS_CONTROL, reportVerdict, sendRequest } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("us-1", "us");
await cluster.requireAdmin(node, "PUT", "/databases/damaged", {});
await cluster.requireSql(
  node,
  "damaged",
  "CREATE TABLE files AS WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r LIMIT 30000) SELECT i, randomblob(100) AS body FROM r",
);
await cluster.requireAdmin(node, "POST", "/databases/damaged/sleep", {});
const [key] = await cluster.listKeys("us", /\/layers\//);
await cluster.requireSql(node, "damaged", "UPDATE files SET i = i + 1 WHERE rowid % 50 = 0");
if (!IS_CONTROL) {
  const url = cluster.buildObjectUrl("us", key);
  const bytes = Buffer.from(await (await fetch(url)).arrayBuffer());
  for (let offset = 200000; offset < 2900000; offset += 300000) bytes[offset] ^= 1;
  await sendRequest(url, { method: "PUT", body: bytes });
}
// The restart empties the cache. The writes are still accepted, but a flush needs the damaged blocks.
await cluster.stopNode(node, "SIGKILL");
await cluster.startNode(node);
await cluster.requireSql(node, "damaged", "INSERT INTO files VALUES (0, 'new')");

const { id } = await cluster.requireAdmin(node, "PUT", "/databases/healthy", {});
await cluster.requireSql(
  node,
  "healthy",
  "CREATE TABLE secrets AS SELECT randomblob(9000) AS body",
);
await cluster.requireAdmin(node, "DELETE", "/databases/healthy");
const responses = [];
for (let attempt = 0; attempt < 2 && responses.at(-1)?.status !== 200; ++attempt)
  responses.push(await cluster.sendAdmin(node, "POST", "/databases/healthy/purge", {}));
const keys = await cluster.listKeys("us", new RegExp(`/layers/${id}/`));
reportVerdict(
  responses.at(-1).status !== 200 || keys.length > 0,
  `purges of the healthy database: ${responses.map((response) => response.status)} ${responses.at(-1).text}; ${keys.length} of its layers remain`,
);
