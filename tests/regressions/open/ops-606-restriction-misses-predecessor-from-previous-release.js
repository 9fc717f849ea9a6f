// Release 0.4.0 undeletes a database. After the upgrade, that database is restricted to `us`, while
// `backup_store` is in `ap`. CONTROL=1 undeletes it with this release.
import { getReleasePath, IS_CONTROL, reportVerdict, sleep, WAKEDB } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({
  regions: ["us", "backup"],
  settings: { region_store: undefined, backup_store: "s3://bucket-backup", backup_region: "ap" },
});
const node = await cluster.addNode("us-1", "us", {
  binary: IS_CONTROL ? WAKEDB : getReleasePath("0.4.0"),
});
const sendAdmin = (...parameters) => cluster.requireAdmin(node, ...parameters);
const { id } = await sendAdmin("PUT", "/databases/shop", {});
await cluster.requireSql(node, "shop", "CREATE TABLE item AS SELECT 'secret' AS value");
await sendAdmin("DELETE", "/databases/shop");
await sendAdmin("POST", "/databases/shop/undelete", {});
await sleep(2000);
await cluster.stopNode(node);
node.binary = WAKEDB;
await cluster.startNode(node);

const restriction = await cluster.sendAdmin(node, "PATCH", "/databases/shop", {
  allowed_regions: ["us"],
});
await sleep(5000);
const restore = await cluster.sendAdmin(node, "PUT", "/databases/copy", {
  from_backup: { database: "shop", id },
});
const { rows } = await cluster.runSql(node, "copy", "SELECT value FROM item");
reportVerdict(
  restriction.status === 200 && restore.status === 201,
  `the restriction got ${restriction.status}; a restore from ap got ${restore.status} ${rows[0] ?? ""}`,
);
