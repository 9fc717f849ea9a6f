// Region eu is added to a running cluster. Node us-1 has not been restarted with the new region_store entry yet.
// CONTROL=1 gives us-1 the entry from the start.
// Bug id: ops-01.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const usNode = await cluster.addNode("us-1", "us", {
  settings: IS_CONTROL ? {} : { region_store: [] },
});
const euNode = await cluster.addNode("eu-1", "eu");
await sleep(1500);

await cluster.requireAdmin(euNode, "PUT", "/databases/shop", {});
await cluster.requireSql(euNode, "shop", [
  "CREATE TABLE orders(region)",
  "INSERT INTO orders VALUES ('eu')",
]);
await sleep(500);

const firstRead = await cluster.runSql(usNode, "shop", "SELECT * FROM orders");
const status = await cluster.sendAdmin(usNode, "GET", "/databases/shop");
console.log(
  `through us-1: read ${firstRead.status}, status ${status.status} ${status.status === 200 ? "" : status.text}`,
);
// An application that creates its database on demand.
const secondCreation = await cluster.sendAdmin(usNode, "PUT", "/databases/shop", {});
console.log(`second creation through us-1: ${secondCreation.status}`);

// The rolling restart reaches us-1. From here on all nodes have the same table.
await cluster.stopNode(usNode);
usNode.settings = {};
await cluster.startNode(usNode);
await sleep(1000);
await cluster.requireSql(usNode, "shop", [
  "CREATE TABLE IF NOT EXISTS orders(region)",
  "INSERT INTO orders VALUES ('us')",
]);
const results = [];
for (const node of [usNode, euNode]) {
  const { rows, headers } = await cluster.requireSql(
    node,
    "shop",
    "SELECT region FROM orders ORDER BY 1",
  );
  results.push(rows[0].flat().join());
  console.log(
    `linearizable read through ${node.id}: [${results.at(-1)}] ${headers.get("wakedb-served-by")}`,
  );
}
const hasWrongStatus =
  [firstRead.status, status.status, secondCreation.status].join() !==
  (IS_CONTROL ? "200,200,409" : "503,503,503");
reportVerdict(
  hasWrongStatus || results.some((result) => result !== "eu,us"),
  `status=${status.status} second_creation=${secondCreation.status} rows_through_us=[${results[0]}] rows_through_eu=[${results[1]}], expected [eu,us] through both`,
);
