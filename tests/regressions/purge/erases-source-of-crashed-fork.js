// A node crashes while it creates a fork. The fork does not exist, but a purge of its source erases no layer.
// CONTROL=1 crashes the node before the fork stores its pin.
// Bug id: ops-24.
import { IS_CONTROL, reportVerdict, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const survivor = await cluster.addNode("us-1", "us");
await cluster.requireAdmin(survivor, "PUT", "/databases/shop", {});
await cluster.requireSql(
  survivor,
  "shop",
  "CREATE TABLE secrets AS SELECT randomblob(2000000) AS body",
);
await cluster.requireAdmin(survivor, "POST", "/databases/shop/sleep", {});

const creator = await cluster.addNode("us-2", "us", { usesProxy: true });
const crashPattern = IS_CONTROL ? /\/pins\// : /\/catalog\/copy/;
let isCrashPointReached = false;
creator.proxy.intercept = (request) => {
  isCrashPointReached ||= request.method === "PUT" && crashPattern.test(request.url);
  return isCrashPointReached ? new Promise(() => {}) : "pass";
};
const fork = cluster.sendAdmin(creator, "PUT", "/databases/copy", {
  fork_from: { database: "shop" },
});
await waitUntil(() => isCrashPointReached, 10000, `a PUT matches ${crashPattern}`);
await cluster.stopNode(creator, "SIGKILL");
await fork;

// The operator repeats the fork, and later purges both databases.
await cluster.requireAdmin(survivor, "PUT", "/databases/copy", { fork_from: { database: "shop" } });
await cluster.requireAdmin(survivor, "DELETE", "/databases/copy?purge=true");
await cluster.requireAdmin(survivor, "DELETE", "/databases/shop?purge=true");
const live = await cluster.requireAdmin(survivor, "GET", "/databases");
const deleted = await cluster.requireAdmin(survivor, "GET", "/deleted-databases");
const keys = await cluster.listKeys("us", /\/layers\//);
let storedBytes = 0;
for (const key of keys)
  storedBytes += (await (await fetch(cluster.buildObjectUrl("us", key))).arrayBuffer()).byteLength;
reportVerdict(
  keys.length > 0,
  `${live.databases.length} live and ${deleted.databases.length} deleted databases after the purges, and ${keys.length} layers of ${storedBytes} bytes`,
);
