// A DELETE with purge gets 409 DELETE_PROTECTED, and the owner then erases the protected database anyway.
// CONTROL=1 breaks the link before the DELETE instead of during it.
import { PeerLinks, waitForMembership } from "../support/fleet_support.js";
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const links = new PeerLinks();
const usNode = await links.addNode(cluster, "node-us", "us");
const euNode = await links.addNode(cluster, "node-eu", "eu");
await waitForMembership(cluster);
await cluster.requireAdmin(euNode, "PUT", "/databases/shop", {});
await cluster.requireSql(euNode, "shop", [
  "CREATE TABLE item (value)",
  "INSERT INTO item VALUES (1)",
]);
// The owner delays the deletion by up to 5 s for this transaction.
await cluster.requireSql(euNode, "shop", ["BEGIN", "INSERT INTO item VALUES (2)"], {
  keepOpen: true,
});

if (IS_CONTROL) links.isolateNodes([euNode.id]);
const pendingDeletion = cluster.sendAdmin(usNode, "DELETE", "/databases/shop?purge=true");
await sleep(500);
links.isolateNodes([euNode.id]);
const pendingPatch = cluster.sendAdmin(usNode, "PATCH", "/databases/shop", {
  delete_protection: true,
});
await sleep(1500);
links.isolateNodes([]);
const deletion = await pendingDeletion;
const isListedAsProtected = (await cluster.requireAdmin(usNode, "GET", "/databases")).databases[0]
  ?.delete_protection;
const patch = await pendingPatch;
await sleep(6000);

const { status } = await cluster.runSql(euNode, "shop", "SELECT * FROM item");
const undeletion =
  status === 404 ? await cluster.sendAdmin(usNode, "POST", "/databases/shop/undelete", {}) : null;
reportVerdict(
  deletion.status === 409 && status === 404,
  `the only DELETE got ${deletion.status} ${deletion.json.code}, and a listing then had delete_protection=${isListedAsProtected}; ` +
    `the PATCH got ${patch.status}; a query gets ${status}, and an undeletion ${undeletion?.status}`,
);
