// A node crashes during `DELETE ?purge=true`, and the name is used again. A repeated purge, with or without the id, erases nothing.
// CONTROL=1 does not reuse the name.
// Bug id: ops-32.
import { IS_CONTROL, reportVerdict, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const NAMES = ["shop", "blog"];
const cluster = await ManualCluster.start();
const survivor = await cluster.addNode("us-1", "us");
const ids = {};
for (const name of NAMES) {
  ids[name] = (await cluster.requireAdmin(survivor, "PUT", `/databases/${name}`, {})).id;
  await cluster.requireSql(
    survivor,
    name,
    "CREATE TABLE secrets AS SELECT randomblob(200000) AS body",
  );
  await cluster.requireAdmin(survivor, "POST", `/databases/${name}/sleep`, {});
}

const deleter = await cluster.addNode("us-2", "us", { usesProxy: true });
const heldUrls = new Set();
deleter.proxy.intercept = (request) => {
  if (request.method !== "PUT" || !request.url.includes("/purged/")) return "pass";
  heldUrls.add(request.url);
  return new Promise(() => {});
};
const sendDeletion = (node, name) =>
  cluster.sendAdmin(node, "DELETE", `/databases/${name}?purge=true&id=${ids[name]}`);
const firstRequests = NAMES.map((name) => sendDeletion(deleter, name));
await waitUntil(() => heldUrls.size === NAMES.length, 30000, "each purge stores its marker");
await cluster.stopNode(deleter, "SIGKILL");
await Promise.all(firstRequests);

const reusedNames = IS_CONTROL ? [] : NAMES;
for (const name of reusedNames)
  await cluster.requireAdmin(survivor, "PUT", `/databases/${name}`, {});
const repeated = await sendDeletion(survivor, "shop");
const purgeById = await cluster.sendAdmin(survivor, "POST", "/databases/shop/purge", {
  id: ids.shop,
});
const purgeByName = await cluster.sendAdmin(survivor, "POST", "/databases/blog/purge", {});
const keys = await cluster.listKeys("us", new RegExp(`/layers/(${ids.shop}|${ids.blog})/`));
for (const name of reusedNames) await cluster.requireSql(survivor, name, "SELECT 1");
reportVerdict(
  keys.length > 0,
  `the repeated request got ${repeated.status}, a purge by id ${purgeById.status}, a purge by name ${purgeByName.status}, and ${keys.length} layers remain`,
);
