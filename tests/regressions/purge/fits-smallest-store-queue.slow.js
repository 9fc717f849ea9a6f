// R9: a purge must finish with the smallest store_max_queue_length that a node accepts.
// Bug id: stress-23.
import fs from "node:fs";
import { reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({
  profile: "express",
  settings: { store_max_concurrency: 32 },
});
const addNode = (queueLength) =>
  cluster.addNode("us-1", "us", { settings: { store_max_queue_length: queueLength } });
const node = await addNode(32).catch((error) => {
  const log = fs.readFileSync(cluster.nodes.at(-1).log, "utf8");
  const match = /store_max_queue_length must be at least (\d+)/.exec(log);
  if (!match) throw error;
  return addNode(Number(match[1]));
});
await cluster.requireAdmin(node, "PUT", "/databases/shop");
await cluster.requireAdmin(node, "PUT", "/databases/other");
for (const name of ["other", "shop"]) await cluster.requireSql(node, name, "CREATE TABLE t(x)");
for (let index = 0; index < 300; ++index)
  await cluster.requireSql(node, "other", "INSERT INTO t VALUES (1)");
const startTime = Date.now();
const { status } = await cluster.sendAdmin(
  node,
  "DELETE",
  "/databases/shop?purge=true",
  undefined,
  {
    timeoutMs: 25000,
  },
);
reportVerdict(status !== 200, `the purge had status ${status} after ${Date.now() - startTime} ms`);
