// Offers between two nodes pin a database with cache_policy "always" in a region that only has a replica of it.
// The region's own busy database then never gets cached. CONTROL=1 sets replicate_disk_cache = false.
import {
  addCachingNode,
  createDatabase,
  pollUntil,
  readCachedBytes,
} from "../support/cache_support.js";
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const ROW_COUNT = 10000;
const cluster = await ManualCluster.start({
  regions: ["us", "eu"],
  settings: {
    cache_bytes: "12MiB",
    base_layer_bytes: "1MiB",
    idle_timeout: "2s",
    replicate_disk_cache: !IS_CONTROL,
  },
});
const usNode = await addCachingNode(cluster, "us-1", "us");
const euNodes = [
  await addCachingNode(cluster, "eu-1", "eu"),
  await addCachingNode(cluster, "eu-2", "eu"),
];
const countEuBytes = (database) => euNodes.map((node) => readCachedBytes(node, database.id));
const remote = await createDatabase(cluster, usNode, "remote", ROW_COUNT, {
  cache_policy: "always",
});
const busy = await createDatabase(cluster, euNodes[0], "busy", ROW_COUNT);
const readRow = (name, headers) =>
  cluster.requireSql(
    euNodes[0],
    name,
    `SELECT length(body) FROM items WHERE id = ${1 + Math.floor(Math.random() * ROW_COUNT)}`,
    { headers },
  );

// Bounded reads in eu until a disk there has the database. It is never read again.
let remoteReadCount = 0;
const isCopied = await pollUntil(async () => {
  await readRow("remote", { "wakedb-max-staleness-ms": "5000" });
  if (++remoteReadCount % 20 === 0)
    await cluster.requireAdmin(usNode, "POST", "/databases/remote/sleep", { drop_cache: "memory" });
  return Math.max(...countEuBytes(remote)) > 10000000;
}, 40000);
if (!isCopied) throw new Error("no node of eu has copied the us database within 40 s");
await sleep(12000);

let busyReadCount = 0;
for (const deadline = Date.now() + 30000; Date.now() < deadline;) {
  for (let index = 0; index < 50; index++, busyReadCount++) await readRow("busy");
  await cluster.requireAdmin(euNodes[0], "POST", "/databases/busy/sleep", { drop_cache: "memory" });
}
await sleep(3000);
const status = await cluster.requireAdmin(euNodes[0], "GET", "/databases/busy");
const cachedPercent = Math.round((100 * status.cached_bytes) / status.layer_bytes);
reportVerdict(
  cachedPercent < 50,
  `${cachedPercent}% of eu's own database is cached after ${busyReadCount} reads (${countEuBytes(busy)} bytes), and ` +
    `eu's disks have ${countEuBytes(remote)} bytes of the us database after ${remoteReadCount} reads`,
);
