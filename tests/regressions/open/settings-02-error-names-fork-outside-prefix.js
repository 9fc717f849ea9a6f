// A refused restriction names the fork that prevents it, also to a token whose prefix excludes that name.
// CONTROL=1 gives the fork the prefix.
import { IS_CONTROL, reportVerdict, sendAdmin } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { createItemDatabase } from "../support/purge_support.js";

const cluster = await ManualCluster.start({ usesAuthentication: true });
const node = await cluster.addNode("us-1", "us");
await createItemDatabase(cluster, node, "tenant-shop");
await cluster.requireAdmin(node, "POST", "/databases/tenant-shop/sleep", {});
await cluster.requireAdmin(node, "PUT", `/databases/${IS_CONTROL ? "tenant" : "operator"}-copy`, {
  fork_from: { database: "tenant-shop" },
});

const headers = cluster.buildHeaders(cluster.signToken({ admin: { prefix: "tenant-" } }));
const settings = { allowed_regions: ["us"] };
const response = await sendAdmin(node, "PATCH", "/databases/tenant-shop", settings, { headers });
reportVerdict(response.text.includes("operator-copy"), `${response.status} ${response.text}`);
