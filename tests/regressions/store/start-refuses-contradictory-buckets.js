// A node whose buckets contradict those that the cluster has recorded must not start.
// Bug id: ops-01.
import assert from "node:assert/strict";
import { reportVerdict } from "../support/harness.js";
import { ManualCluster, startStoreProxy } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const usNode = await cluster.addNode("us-1", "us");
// The region is in use although it has never had a node.
await cluster.requireAdmin(usNode, "PUT", "/databases/shop", { primary_region: "eu" });
const proxy = await startStoreProxy(cluster.storePort);
const cases = [
  [{ region_store: [] }, /maps region eu to the bucket of store/],
  [{ region_store: ["eu=s3://bucket-eu/typo"] }, /maps region eu to the bucket of region_store/],
  [{ store: "s3://bucket-us/staging" }, /a cluster with another default bucket/],
  [
    { region_store: ["eu=s3://bucket-eu", `ap=s3://bucket-us?endpoint=${proxy.url}`] },
    /name one bucket/,
  ],
];
for (const [index, [settings, expectedMessage]] of cases.entries()) {
  const result = await cluster.addNode(`us-${index + 2}`, "us", { settings }).catch(String);
  if (result.url) reportVerdict(true, `a node started with ${JSON.stringify(settings)}`);
  assert.match(result, expectedMessage);
}
await cluster.requireSql(await cluster.addNode("eu-1", "eu"), "shop", "SELECT 1");
reportVerdict(false, `${cases.length} contradictory settings prevent the start`);
