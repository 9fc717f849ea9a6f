// Purges a database of 135 MB while its data follows a move. CONTROL=1 waits for the relocation first.
// Bug id: backup-09.
import { IS_CONTROL, reportVerdict, sleep, startCluster, waitUntil } from "../support/harness.js";
import { listObjects, requireAdmin, requireSql } from "../support/backup_store.js";

const cluster = await startCluster({ regions: "us,eu", profile: "standard", rttMs: 80 });
const [node] = cluster.nodes;
const listLayers = async () =>
  (await listObjects(cluster)).filter((object) => object.key.includes("/layers/"));
await requireAdmin(node, "PUT", "/databases/shop", {});
await requireSql(node, "shop", [
  "CREATE TABLE files (content)",
  "WITH RECURSIVE counter(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM counter WHERE n < 45000) INSERT INTO files SELECT randomblob(3000) FROM counter",
]);
await requireAdmin(node, "PATCH", "/databases/shop", { primary_region: "eu" });
await waitUntil(
  async () =>
    (await listObjects(cluster)).some(
      (object) => object.bucket === "wakedb-eu" && object.key.includes("/databases/"),
    ),
  30000,
  "the relocation starts",
);
if (IS_CONTROL)
  await waitUntil(
    async () => (await requireAdmin(node, "GET", "/databases/shop")).data_region === "eu",
    60000,
    "the relocation ends",
  );
await requireAdmin(node, "DELETE", "/databases/shop?purge=true");
await sleep(5000);
const layers = await listLayers();
const sizeBytes = layers.reduce((sum, layer) => sum + layer.sizeBytes, 0);
reportVerdict(
  layers.length > 0,
  `${layers.length} layers of ${sizeBytes} bytes remain 5 s after the purge, in ${[...new Set(layers.map((layer) => layer.bucket))]}`,
);
