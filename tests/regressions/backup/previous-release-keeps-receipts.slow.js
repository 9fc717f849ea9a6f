// A node of release 0.4.0 collects the backup log of a newer node, as in a rolling upgrade or with a shared
// `backup_store`. Then the first of two reported segments is lost. CONTROL=1 upgrades both nodes.
import {
  getReleasePath,
  IS_CONTROL,
  reportVerdict,
  sendRequest,
  WAKEDB,
  waitUntil,
} from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({
  regions: ["us", "backup"],
  settings: {
    region_store: undefined,
    backup_store: "s3://bucket-backup",
    flush_interval: "1h",
    idle_timeout: "1h",
  },
});
const collector = await cluster.addNode("us-1", "us", {
  binary: IS_CONTROL ? WAKEDB : getReleasePath("0.4.0"),
  settings: { store: "s3://bucket-us/collector", collection_stream_pass_interval: "1s" },
  usesProxy: true,
});
const node = await cluster.addNode("us-2", "us", { settings: { store: "s3://bucket-us/lost" } });
await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
const runBackedUpSql = async (sql) => {
  const { token } = await cluster.requireSql(node, "shop", sql);
  const isReported = async () =>
    (await cluster.requireAdmin(node, "GET", "/databases/shop")).backup_status?.token === token;
  await waitUntil(isReported, 60000, "the status has the commit");
  return (await cluster.listKeys("backup", /backup-logs\/\w+\/\d*[02468]$/)).at(-1);
};
await runBackedUpSql("CREATE TABLE item (value)");
const lostKey = await runBackedUpSql("INSERT INTO item VALUES (1)");
const lastKey = await runBackedUpSql("INSERT INTO item VALUES (2)");

await cluster.stopNode(node, "SIGKILL");
let passCount = 0;
collector.proxy.intercept = ({ method, url }) => {
  if (method === "GET" && url.endsWith(lastKey)) ++passCount;
  return "pass";
};
await waitUntil(() => passCount >= 3, 120000, "the collector has visited the log");
await cluster.stopNode(collector, "SIGKILL");
await sendRequest(cluster.buildObjectUrl("backup", lostKey), { method: "DELETE" });

const newNode = await cluster.addNode("new-1", "us", {
  settings: { store: "s3://bucket-us/new" },
});
const restore = await cluster.sendAdmin(newNode, "PUT", "/databases/shop", {
  from_backup: { database: "shop" },
});
const { rows } = await cluster.runSql(newNode, "shop", "SELECT count(*) FROM item");
reportVerdict(
  restore.json.code !== "CORRUPT",
  `the restore got ${restore.status}: ${restore.json.message ?? `it has ${rows[0]} of 2 rows`}`,
);
