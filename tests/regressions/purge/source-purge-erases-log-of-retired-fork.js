// A node crashes during the purge of a fork, and the name is reused. The purge of its source retires the fork without erasing its log.
// Every repeated purge then gets 404, and the rows remain. CONTROL=1 does not purge the source.
// Bug id: ops-48.
import { IS_CONTROL, reportVerdict, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import {
  createItemDatabase,
  insertMarkedRowsIntoLog,
  listMarkedKeys,
} from "../support/purge_support.js";

const cluster = await ManualCluster.start();
const survivor = await cluster.addNode("us-1", "us");
// The unflushed commit of an active neighbor keeps the stream from being trimmed.
await createItemDatabase(cluster, survivor, "neighbor");
setInterval(() => cluster.runSql(survivor, "neighbor", "INSERT INTO item VALUES (1)"), 1000);
await createItemDatabase(cluster, survivor, "source");
await cluster.requireAdmin(survivor, "PUT", "/databases/shop", {
  fork_from: { database: "source" },
});
await insertMarkedRowsIntoLog(cluster, survivor, "shop");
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
await cluster.requireAdmin(survivor, "PUT", "/databases/shop", {});
if (!IS_CONTROL) await cluster.requireAdmin(survivor, "DELETE", "/databases/source?purge=true");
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
