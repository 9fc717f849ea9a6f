// A node crashes during `DELETE ?purge=true`, and the name is used again. Repeating the request with the id erases nothing.
// CONTROL=1 does not reuse the name.
import { IS_CONTROL, reportVerdict, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const survivor = await cluster.addNode("us-1", "us");
const { id } = await cluster.requireAdmin(survivor, "PUT", "/databases/shop", {});
await cluster.requireSql(
  survivor,
  "shop",
  "CREATE TABLE secrets AS SELECT randomblob(200000) AS body",
);
await cluster.requireAdmin(survivor, "POST", "/databases/shop/sleep", {});

const deleter = await cluster.addNode("us-2", "us", { usesProxy: true });
let isCrashPointReached = false;
deleter.proxy.intercept = (request) => {
  isCrashPointReached ||= request.method === "PUT" && request.url.includes("/purged/");
  return isCrashPointReached ? new Promise(() => {}) : "pass";
};
const purgePath = `/databases/shop?purge=true&id=${id}`;
const firstRequest = cluster.sendAdmin(deleter, "DELETE", purgePath);
await waitUntil(() => isCrashPointReached, 10000, "the purge stores its marker");
await cluster.stopNode(deleter, "SIGKILL");
await firstRequest;

if (!IS_CONTROL) await cluster.requireAdmin(survivor, "PUT", "/databases/shop", {});
const repeated = await cluster.sendAdmin(survivor, "DELETE", purgePath);
const purge = await cluster.sendAdmin(survivor, "POST", "/databases/shop/purge", { id });
const keys = await cluster.listKeys("us", new RegExp(`/layers/${id}/`));
reportVerdict(
  keys.length > 0,
  `the repeated request got ${repeated.status} ${repeated.text}, a purge by id got ${purge.status}, and ${keys.length} layers remain`,
);
