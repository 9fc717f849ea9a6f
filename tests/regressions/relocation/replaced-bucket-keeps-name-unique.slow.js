// Bucket eu is destroyed just after a database's relocation from eu to us has committed (M3), before its catalog entry changes (M4).
// After the steps of "A lost region", a creation of the live database's name in eu gets 201, and the regions serve different databases.
// CONTROL=1 lets the entry change first, as the script ops-52 does.
// Bug id: ops-80.
import { IS_CONTROL, reportVerdict, sleep, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({
  regions: ["us", "eu", "replacement"],
  settings: {
    region_store: ["us=s3://bucket-us", "eu=s3://bucket-eu"],
    collection_step_interval: "10ms",
    collection_pass_interval: "200ms",
  },
});
const usNode = await cluster.addNode("us-1", "us", { usesProxy: true });
const lostNode = await cluster.addNode("eu-1", "eu", { usesProxy: true });
await cluster.requireAdmin(lostNode, "PUT", "/databases/shop", {});
await cluster.requireSql(lostNode, "shop", [
  "CREATE TABLE orders (total)",
  "INSERT INTO orders VALUES (1)",
]);

let isDestroyed = false;
const interceptRequest = (request) => {
  if (request.method === "PUT" && request.url.endsWith("/catalog/shop")) {
    isDestroyed = true;
    if (!IS_CONTROL) return 503;
  }
  // The store then answers NoSuchBucket.
  if (isDestroyed) request.url = request.url.replace("bucket-eu", "bucket-absent");
  return "pass";
};
usNode.proxy.intercept = lostNode.proxy.intercept = interceptRequest;
await cluster.requireAdmin(usNode, "PATCH", "/databases/shop", { primary_region: "us" });
await waitUntil(() => isDestroyed, 30000, "the relocation writes the catalog entry");
for (const node of [lostNode, usNode]) await cluster.stopNode(node, "SIGKILL");
usNode.proxy.intercept = () => "pass";

cluster.settings.region_store = ["us=s3://bucket-us", "eu=s3://bucket-replacement"];
await fetch(cluster.buildObjectUrl("us", "cluster/identity/regions/eu"), { method: "DELETE" });
await cluster.startNode(usNode);
const euNode = await cluster.addNode("eu-2", "eu");
await cluster.requireSql(usNode, "shop", "INSERT INTO orders VALUES (2)");
await waitUntil(
  async () => (await cluster.runSql(euNode, "shop", "SELECT * FROM orders")).rows[0]?.length === 2,
  90000,
  "the database is readable through eu",
);
const creation = await cluster.sendAdmin(euNode, "PUT", "/databases/shop", {});
await sleep(1000);
// The restart drops the cached location.
await cluster.stopNode(euNode);
await cluster.startNode(euNode);
await cluster.requireSql(euNode, "shop", [
  "CREATE TABLE IF NOT EXISTS orders (total)",
  "INSERT INTO orders VALUES (3)",
]);
const readRows = async (node) =>
  `${(await cluster.requireSql(node, "shop", "SELECT * FROM orders")).rows[0]}`;
const [usRows, euRows] = [await readRows(usNode), await readRows(euNode)];
reportVerdict(
  creation.status !== 409 || usRows !== "1,2,3" || euRows !== "1,2,3",
  `creation of the live name: ${creation.status}; rows through us: ${usRows}; through eu: ${euRows}`,
);
