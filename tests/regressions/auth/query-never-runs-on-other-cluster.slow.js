// Node eu-1 of the cluster "production" is stopped with SIGTERM. A node of the cluster "staging", which has another
// store but the same node id, peer address and secret, then starts. CONTROL=1 gives the staging node another peer port.
// Bug id: ops-02.
import { findFreePort, IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({
  usesAuthentication: true,
  settings: { store: "s3://bucket-us/production", region_store: [] },
});
const usNode = await cluster.addNode("us-1", "us");
const euNode = await cluster.addNode("eu-1", "eu");
await sleep(1500);
await cluster.requireAdmin(euNode, "PUT", "/databases/shop", {});
await cluster.requireSql(usNode, "shop", [
  "CREATE TABLE orders(source)",
  "INSERT INTO orders VALUES ('production')",
]);

await cluster.stopNode(euNode);
await cluster.addNode("eu-2", "eu");
euNode.settings = { store: "s3://bucket-us/staging" };
if (IS_CONTROL) euNode.peerPort = await findFreePort();
await cluster.startNode(euNode);
await cluster.requireAdmin(euNode, "PUT", "/databases/shop", {});
await cluster.requireSql(euNode, "shop", [
  "CREATE TABLE orders(source)",
  "INSERT INTO orders VALUES ('staging')",
]);
await sleep(5000);

const { nodes } = await cluster.requireAdmin(usNode, "GET", "/nodes");
console.log(`nodes of production: ${nodes.map((node) => `${node.id}=${node.state}`).join(" ")}`);
const write = await cluster.runSql(usNode, "shop", [
  "INSERT INTO orders VALUES ('acknowledged')",
  "SELECT source FROM orders",
]);
console.log(
  `write through us-1: ${write.status} rows=[${write.rows[1]?.flat()}] ${write.headers.get("wakedb-served-by")}`,
);
await cluster.stopNode(euNode);
const storedRows = (
  await cluster.requireSql(usNode, "shop", "SELECT source FROM orders")
).rows[0].flat();
const isLost = write.status === 200 && !storedRows.includes("acknowledged");
reportVerdict(
  isLost || Boolean(write.rows[1]?.flat().includes("staging")),
  `write_status=${write.status} rows_in_response=[${write.rows[1]?.flat()}] rows_in_production=[${storedRows}]`,
);
