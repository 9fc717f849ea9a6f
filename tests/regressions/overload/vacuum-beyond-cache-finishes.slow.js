// VACUUM of a cold database that exceeds the memory cache clones its connection for each of
// thousands of misses, under the write lock. CONTROL=1 uses a cache that holds the database.
// Bug id: sql-42.
import { IS_CONTROL, reportVerdict, sendRequest } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ profile: "express" });
const node = await cluster.addNode("a", "us");
const buildInsert = (rowCount, sizeBytes) => `WITH RECURSIVE n(i) AS
  (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < ${rowCount})
  INSERT INTO files(body) SELECT randomblob(${sizeBytes}) FROM n`;
await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
await cluster.requireSql(node, "shop", [
  "CREATE TABLE files(id INTEGER PRIMARY KEY, body)",
  "CREATE INDEX prefixes ON files(substr(body, 1, 60))",
  buildInsert(60000, 400),
  buildInsert(4000, 6000),
]);
await cluster.stopNode(node);
node.settings = { memory_cache_bytes: IS_CONTROL ? "512MiB" : "8MiB" };
await cluster.startNode(node);
const { headers } = await cluster.requireSql(node, "shop", "VACUUM", { timeoutMs: 290000 });
const roundCount = Number(/rounds;desc=(\d+)/.exec(headers.get("server-timing"))[1]);
const metrics = await sendRequest(`${node.url}/metrics`);
const passCount = Number(/^wakedb_runahead_passes_total (\d+)/m.exec(metrics.text)[1]);
reportVerdict(
  roundCount > 3000 || passCount > 1500,
  `VACUUM took ${roundCount} serial rounds and ${passCount} passes`,
);
