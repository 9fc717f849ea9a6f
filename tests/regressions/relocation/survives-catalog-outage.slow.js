// The catalog's bucket (us) fails while a database is being copied from eu to ap.
// CONTROL=1 lets the relocation finish before the outage.
// Bug id: ops-04.
import { IS_CONTROL, reportVerdict, sleep, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ regions: ["us", "eu", "ap"] });
const euNode = await cluster.addNode("eu-1", "eu", { usesProxy: true });
const apNode = await cluster.addNode("ap-1", "ap", { usesProxy: true });
await sleep(1000);
await cluster.requireAdmin(euNode, "PUT", "/databases/shop", {});
await cluster.requireSql(euNode, "shop", [
  "CREATE TABLE orders(x)",
  "INSERT INTO orders VALUES (1)",
]);

let isOutage = false,
  isCopying = false;
for (const node of cluster.nodes) {
  node.proxy.intercept = async (request) => {
    if (isOutage && request.url.startsWith("/bucket-us")) return 503;
    // The copy of a layer takes 2 s, as that of a larger database would.
    if (request.method === "PUT" && /^\/bucket-ap.*\/layers\//.test(request.url))
      ((isCopying = true), await sleep(2000));
    return "pass";
  };
}
await cluster.requireAdmin(euNode, "PATCH", "/databases/shop", { primary_region: "ap" });
await waitUntil(() => isCopying, 20000, "the relocation copies a layer");
if (IS_CONTROL) await sleep(6000);
isOutage = true;
await sleep(6000);

// Like a node that has not routed a query for this database since its start.
await cluster.stopNode(euNode);
await cluster.startNode(euNode);
const statuses = {};
for (const node of [apNode, euNode, euNode]) {
  const response = await cluster.runSql(node, "shop", "SELECT count(*) FROM orders");
  statuses[node.id] = response.status;
  console.log(
    `read through ${node.id}: ${response.status} ${response.status === 200 ? "" : response.text}`,
  );
}
reportVerdict(
  Object.values(statuses).some((status) => status !== 200),
  `reads in the catalog outage: ${JSON.stringify(statuses)}`,
);
