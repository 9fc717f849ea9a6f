// PRAGMA quick_check of a 94 MiB database must finish with a memory_limit of 256 MiB and a cache of 8 MiB. A retry is only reported.
// MEMORY_CACHE_BYTES=0 selects the default cache.
// CONTROL=1 gives the node a memory_limit of 1 GiB and its default cache.
// Bug id: known-17.
import { IS_CONTROL, reportVerdict, sendRequest } from "../support/harness.js";
import "../support/known_support.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("us-1", "us");
await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
await cluster.requireSql(node, "shop", [
  "CREATE TABLE item (id INTEGER PRIMARY KEY, code BLOB, payload BLOB)",
  "CREATE INDEX item_code ON item (code)",
]);
for (let batch = 0; batch < 10; ++batch) {
  await cluster.requireSql(
    node,
    "shop",
    `WITH RECURSIVE counter(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM counter WHERE n < 18000)
    INSERT INTO item SELECT random(), randomblob(16), randomblob(400) FROM counter`,
  );
}
await cluster.stopNode(node);
await sendRequest(`${cluster.storeUrl}/_profile`, { method: "PUT", body: "standard" });
if (!IS_CONTROL)
  node.settings = {
    memory_limit: "256MiB",
    memory_cache_bytes: process.env.MEMORY_CACHE_BYTES ?? "8MiB",
  };
await cluster.startNode(node);
const { size_bytes: sizeBytes } = await cluster.requireAdmin(node, "GET", "/databases/shop");
const readStoreStatistics = async () => (await sendRequest(`${cluster.storeUrl}/_stats`)).json;
const outcomes = [];
for (let attempt = 0; attempt < 2 && !outcomes.at(-1)?.startsWith("ok"); ++attempt) {
  const startTime = Date.now(),
    before = await readStoreStatistics();
  const response = await cluster.runSql(node, "shop", "PRAGMA quick_check", { timeoutMs: 70000 });
  const after = await readStoreStatistics();
  outcomes.push(
    `${response.rows[0]?.[0][0] ?? response.errors[0]?.code ?? `${response.status} ${response.json?.code}`} after ${Date.now() - startTime} ms, ${after.get_count - before.get_count} GETs, ${Math.round((after.get_bytes - before.get_bytes) / 2 ** 20)} MiB`,
  );
}
console.log(
  (await sendRequest(`${node.url}/metrics`)).text
    .match(/^wakedb_(memory_cache|runahead_passes|runahead_requests).*/gm)
    .join("; "),
);
reportVerdict(
  !outcomes[0].startsWith("ok"),
  `${sizeBytes >> 20} MiB database: ${outcomes.join("; ")}`,
);
