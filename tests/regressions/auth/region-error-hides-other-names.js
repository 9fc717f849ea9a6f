// A refused restriction must not name a fork that is outside the token's prefix (settings-02).
import { reportVerdict, sendAdmin } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { createItemDatabase } from "../support/purge_support.js";

const cluster = await ManualCluster.start({ usesAuthentication: true });
const node = await cluster.addNode("us-1", "us");
await createItemDatabase(cluster, node, "tenant-shop");
await cluster.requireAdmin(node, "POST", "/databases/tenant-shop/sleep", {});
await cluster.requireAdmin(node, "PUT", "/databases/operator-copy", {
  fork_from: { database: "tenant-shop" },
});

const headers = cluster.buildHeaders(cluster.signToken({ admin: { prefix: "tenant-" } }));
const settings = { allowed_regions: ["us"] };
const response = await sendAdmin(node, "PATCH", "/databases/tenant-shop", settings, { headers });
reportVerdict(
  response.status !== 400 || response.text.includes("operator-copy"),
  `${response.status} ${response.text}`,
);
