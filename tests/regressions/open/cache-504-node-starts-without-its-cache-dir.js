// A node whose cache_dir is missing, as when its disk is not mounted, creates the path and stores tenants' pages there.
// CONTROL=1 creates the directory first.
import fs from "node:fs";
import path from "node:path";

import { createDatabase, pollUntil, readCachedBytes } from "../support/cache_support.js";
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const cacheDirectory = path.join(cluster.directory, "unmounted", "nvme", "cache");
if (IS_CONTROL) fs.mkdirSync(cacheDirectory, { recursive: true });
const node = await cluster
  .addNode("us-1", "us", { settings: { cache_dir: cacheDirectory } })
  .catch((error) => {
    if (IS_CONTROL || !error.message.includes("cache_dir")) throw error;
    reportVerdict(false, "the node refused to start");
  });
const { id } = await createDatabase(cluster, node, "shop", 1000);
await cluster.requireAdmin(node, "PATCH", "/databases/shop", { cache_policy: "always" });
await pollUntil(() => readCachedBytes(node, id) > 1000000, 10000);
reportVerdict(
  !IS_CONTROL,
  `the node started with ${IS_CONTROL ? "an existing" : "a missing"} cache_dir and stored ${readCachedBytes(node, id)} bytes there`,
);
