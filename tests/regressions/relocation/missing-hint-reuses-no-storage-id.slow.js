// A move is reverted before its relocation ends, and collection retires the copies. The location hint in that bucket is
// then lost, and a query repairs it. The next move reuses the retired storage id, so collection deletes the live layers.
// CONTROL=1 keeps the hint.
// Bug id: ops-55.
import { IS_CONTROL, reportVerdict, sleep, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({
  regions: ["us", "eu"],
  settings: {
    collection_grace_period: "1s",
    collection_step_interval: "10ms",
    collection_pass_interval: "1s",
  },
});
const usNode = await cluster.addNode("us-1", "us");
const euNode = await cluster.addNode("eu-1", "eu", { usesProxy: true });
const moveDatabase = (region) =>
  cluster.requireAdmin(usNode, "PATCH", "/databases/shop", { primary_region: region });
const waitForKey = (pattern) =>
  waitUntil(
    async () => (await cluster.listKeys("eu", pattern)).length > 0,
    30000,
    `bucket eu has ${pattern}`,
  );
await cluster.requireAdmin(usNode, "PUT", "/databases/shop", {});
await cluster.requireSql(usNode, "shop", [
  "CREATE TABLE orders (total)",
  "INSERT INTO orders VALUES (1)",
]);
await waitForKey(/\/manifests\/shop$/);

// The delay stands for the copy of a larger database.
let isCopying = false;
euNode.proxy.intercept = async (request) => {
  if (request.method === "PUT" && /bucket-eu\/.\/layers\//.test(request.url)) {
    isCopying = true;
    await sleep(700);
  }
  return "pass";
};
await moveDatabase("eu");
await waitUntil(() => isCopying, 30000, "the relocation copies a layer");
await moveDatabase("us");
await waitForKey(/\/retired\//);
euNode.proxy.intercept = () => "pass";

const [hintKey] = await cluster.listKeys("eu", /\/manifests\/shop$/);
if (!IS_CONTROL) await fetch(cluster.buildObjectUrl("eu", hintKey), { method: "DELETE" });
// The restart drops the cached location.
await cluster.stopNode(euNode);
await cluster.startNode(euNode);
await cluster.requireSql(euNode, "shop", "SELECT * FROM orders");
await waitForKey(/\/manifests\/shop$/);

await moveDatabase("eu");
await waitUntil(
  async () => (await cluster.requireAdmin(usNode, "GET", "/databases/shop")).data_region === "eu",
  30000,
  "data_region is eu",
);
await sleep(8000);
await cluster.requireAdmin(usNode, "POST", "/databases/shop/sleep", { drop_cache: true });
const verification = await cluster.sendAdmin(euNode, "POST", "/databases/shop/verify");
const layerKeys = await Promise.all(
  ["us", "eu"].map((region) => cluster.listKeys(region, /\/layers\//)),
);
reportVerdict(
  verification.status !== 200,
  `${layerKeys.flat().length} layers remain in all buckets; verify: ${verification.status} ${verification.text.slice(0, 160)}`,
);
