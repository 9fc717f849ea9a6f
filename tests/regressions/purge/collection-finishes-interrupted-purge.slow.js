// A node crashes during `DELETE ?purge=true`, before it erases the log. The name is reused, and garbage collection retires the old id
// without erasing its log records. Every repeated purge then gets 404, and the rows remain. CONTROL=1 does not reuse the name.
// Bug id: ops-44.
import { IS_CONTROL, reportVerdict, sleep, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { createItemDatabase, INSERT_MARKED_ROW, listMarkedKeys } from "../support/purge_support.js";

const cluster = await ManualCluster.start({ settings: { collection_pass_interval: "2s" } });
const survivor = await cluster.addNode("us-1", "us");
// The unflushed commit of an active neighbor keeps the stream from being trimmed.
await createItemDatabase(cluster, survivor, "neighbor");
setInterval(() => cluster.runSql(survivor, "neighbor", "INSERT INTO item VALUES (1)"), 1000);
await createItemDatabase(cluster, survivor, "shop");
await cluster.requireSql(survivor, "shop", Array(10).fill(INSERT_MARKED_ROW));
const { id } = await cluster.requireAdmin(survivor, "GET", "/databases/shop");
const deleter = await cluster.addNode("us-2", "us", { usesProxy: true });
const logKeys = (await listMarkedKeys(cluster)).filter((key) => key.includes("/log/"));
let isCrashPointReached = false;
deleter.proxy.intercept = ({ method, url }) => {
  isCrashPointReached ||= method === "PUT" && logKeys.some((key) => url.endsWith(key));
  return isCrashPointReached ? new Promise(() => {}) : "pass";
};
const purgePath = `/databases/shop?purge=true&id=${id}`;
const firstRequest = cluster.sendAdmin(deleter, "DELETE", purgePath);
await waitUntil(() => isCrashPointReached, 30000, "the purge overwrites a log segment");
await cluster.stopNode(deleter, "SIGKILL");
await firstRequest;

const startTime = Date.now();
if (IS_CONTROL) {
  await sleep(20000);
} else {
  await cluster.requireAdmin(survivor, "PUT", "/databases/shop", {});
  await waitUntil(
    async () => (await cluster.listKeys("us", new RegExp(`/databases/${id}`))).length === 0,
    90000,
    "garbage collection has deleted the database record",
  ).catch((error) => console.log(error.message));
}
const delayMs = Date.now() - startTime;
const statuses = [
  (await cluster.sendAdmin(survivor, "DELETE", purgePath)).status,
  (await cluster.sendAdmin(survivor, "POST", "/databases/shop/purge", { id })).status,
  (await cluster.sendAdmin(survivor, "POST", "/databases/shop/purge", {})).status,
];
const keys = await listMarkedKeys(cluster);
reportVerdict(
  keys.length > 0,
  `after ${delayMs} ms the repeated purges got ${statuses}, and ${keys.length} objects hold the rows ${keys.slice(0, 1)}`,
);
