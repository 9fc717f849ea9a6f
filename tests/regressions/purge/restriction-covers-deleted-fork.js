// A fork that is deleted while its source is restricted could be undeleted with a wider list of regions, although it
// shared the source's layers. CONTROL=1 keeps the fork.
// Bug id: settings-01.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { createItemDatabase } from "../support/purge_support.js";

const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const node = await cluster.addNode("us-1", "us");
await createItemDatabase(cluster, node, "source");
await cluster.requireAdmin(node, "POST", "/databases/source/sleep", {});
await cluster.requireAdmin(node, "PUT", "/databases/fork", { fork_from: { database: "source" } });
if (!IS_CONTROL) await cluster.requireAdmin(node, "DELETE", "/databases/fork");

const restriction = await cluster.sendAdmin(node, "PATCH", "/databases/source", {
  allowed_regions: ["us"],
});
const undeletion = await cluster.sendAdmin(node, "POST", "/databases/fork/undelete", {});
reportVerdict(
  restriction.status === 200 && undeletion.json.allowed_regions === null,
  `the restriction got ${restriction.status}, and the undeletion ${undeletion.status} with allowed_regions ${undeletion.json.allowed_regions}`,
);
