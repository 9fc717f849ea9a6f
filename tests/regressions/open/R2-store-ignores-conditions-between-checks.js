// Between two of a node's checks, the store ignores the condition of one delayed duplicate of a PUT. That replaces a newer manifest,
// and an acknowledged write is lost. CONTROL=1 keeps the condition.
import { buffer } from "node:stream/consumers";
import { IS_CONTROL, reportVerdict, sendRequest } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("us-1", "us", { usesProxy: true });
const sleepDatabase = () =>
  cluster.requireAdmin(node, "POST", "/databases/shop/sleep", { drop_cache: true });
await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
await cluster.requireSql(node, "shop", "CREATE TABLE item (id)");
let duplicate;
node.proxy.intercept = async (request) => {
  const { method, url, headers } = request;
  if (duplicate || method !== "PUT" || !url.endsWith("/manifests/shop")) return "pass";
  duplicate = { url: cluster.storeUrl + url, method, headers, body: await buffer(request) };
  return "reset";
};
await sleepDatabase();
await cluster.requireSql(node, "shop", "INSERT INTO item VALUES (1)");
await sleepDatabase();
if (!IS_CONTROL) delete duplicate.headers["if-match"];
await sendRequest(duplicate.url, duplicate);
await cluster.stopNode(node);
await cluster.startNode(node);
const { rows } = await cluster.requireSql(node, "shop", "SELECT count(*) FROM item");
reportVerdict(rows[0][0][0] !== "1", `the database has ${rows[0][0][0]} of 1 acknowledged rows`);
