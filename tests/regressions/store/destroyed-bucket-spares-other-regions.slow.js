// Follows "A lost region" in docs/operations.md after that region's bucket is destroyed. Listings and purges must work
// again, and a database whose data or log was in that bucket must give an error instead of older content.
// CONTROL=1 keeps the bucket.
// Bug id: ops-52.
import { IS_CONTROL, reportVerdict, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({
  regions: ["us", "eu", "replacement"],
  settings: { region_store: ["us=s3://bucket-us", "eu=s3://bucket-eu"] },
});
const node = await cluster.addNode("us-1", "us", { usesProxy: true });
const lostNode = await cluster.addNode("eu-1", "eu", { usesProxy: true });
const insertRow = (target, name) =>
  cluster.requireSql(target, name, "INSERT INTO orders VALUES (1)");
const moveDatabase = (name, region) =>
  cluster.requireAdmin(node, "PATCH", `/databases/${name}`, { primary_region: region });
async function relocateDatabase(name, region) {
  await moveDatabase(name, region);
  await waitUntil(
    async () =>
      (await cluster.requireAdmin(node, "GET", `/databases/${name}`)).data_region === region,
    30000,
    `data_region of ${name} is ${region}`,
  );
}
for (const [name, creator] of Object.entries({
  shop: node,
  "lost-log": node,
  "lost-data": lostNode,
  relocated: lostNode,
})) {
  await cluster.requireAdmin(creator, "PUT", `/databases/${name}`, {});
  await cluster.requireSql(creator, name, "CREATE TABLE orders (total)");
  await insertRow(creator, name);
}
await cluster.requireAdmin(node, "DELETE", "/databases/shop");
const [entryKey] = await cluster.listKeys("us", /\/catalog\/relocated$/);
const readEntryEtag = async () =>
  (await fetch(cluster.buildObjectUrl("us", entryKey))).headers.get("etag");
const initialEtag = await readEntryEtag();
await relocateDatabase("relocated", "us");
await waitUntil(
  async () => (await readEntryEtag()) !== initialEtag,
  30000,
  "the relocation has changed the catalog entry",
);
// The data of lost-log stays in bucket us, and its last commit is only in bucket eu.
lostNode.proxy.intercept = (request) =>
  request.method === "PUT" && /\/layers\//.test(request.url) ? 403 : "pass";
await moveDatabase("lost-log", "eu");
await insertRow(lostNode, "lost-log");
await cluster.stopNode(lostNode, "SIGKILL");

if (!IS_CONTROL) {
  // The store then answers NoSuchBucket.
  node.proxy.intercept = (request) => {
    request.url = request.url.replace("bucket-eu", "bucket-absent");
    return "pass";
  };
  await cluster.stopNode(node);
  cluster.settings.region_store = ["us=s3://bucket-us", "eu=s3://bucket-replacement"];
  await fetch(cluster.buildObjectUrl("us", "cluster/identity/regions/eu"), { method: "DELETE" });
  await cluster.startNode(node);
}
const newNode = await cluster.addNode("eu-2", "eu");

const failures = [];
for (const [method, path, body] of [
  ["GET", "/databases"],
  ["GET", "/deleted-databases?name=shop"],
  ["POST", "/databases/shop/purge", {}],
]) {
  const { status, text } = await cluster.sendAdmin(node, method, path, body);
  if (status !== 200) failures.push(`${method} ${path}: ${status} ${text}`);
}
await relocateDatabase("relocated", "eu");
for (const target of [node, newNode]) {
  for (const [name, rowCount] of Object.entries({ relocated: 1, "lost-data": 1, "lost-log": 2 })) {
    const { status, text, rows } = await cluster.runSql(target, name, "SELECT * FROM orders");
    const isLost = !IS_CONTROL && name.startsWith("lost");
    if (isLost ? !text.includes("CORRUPT") : rows[0]?.length !== rowCount)
      failures.push(`${name} through ${target.id}: ${status} ${text}`);
  }
}
reportVerdict(failures.length > 0, failures.join("; ") || "every response is as expected");
