// The primary's node is rolled back to 0.3.0 in the middle of an upgrade.
// CONTROL=1 runs 0.3.0 on that node from the start.
// Bug id: ops-12.
import {
  IS_CONTROL,
  PREVIOUS_WAKEDB,
  reportVerdict,
  sendRequest,
  sleep,
  WAKEDB,
} from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
await cluster.addNode("us-2", "us", { binary: PREVIOUS_WAKEDB });
const usNode = await cluster.addNode("us-1", "us");
const euNode = await cluster.addNode("eu-1", "eu", {
  binary: IS_CONTROL ? PREVIOUS_WAKEDB : WAKEDB,
});
await sleep(1500);
await cluster.requireAdmin(euNode, "PUT", "/databases/shop", {});
await cluster.requireSql(
  usNode,
  "shop",
  "CREATE TABLE t AS WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r LIMIT 20000) SELECT hex(randomblob(50)) FROM r",
);
await cluster.stopNode(euNode);
euNode.binary = PREVIOUS_WAKEDB;
await cluster.startNode(euNode);
await sleep(3000);

let missingCount = 0;
for (let index = 0; index < 5; ++index) {
  const response = await sendRequest(`${usNode.url}/db/shop/v3/cursor`, {
    body: { batch: { steps: [{ stmt: { sql: "SELECT * FROM t" } }] } },
  });
  if (response.status !== 200) throw new Error(`cursor: ${response.status} ${response.text}`);
  missingCount += !response.headers.has("wakedb-commit-token");
}
reportVerdict(
  missingCount > 0,
  `${missingCount} of 5 cursor responses have no Wakedb-Commit-Token header`,
);
