// The bucket of region ap is unavailable. A database that has only ever been in us, the catalog's region, is deleted and undeleted.
// CONTROL=1 leaves the bucket available.
// Bug id: ops-15.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ regions: ["us", "ap"] });
const node = await cluster.addNode("us-1", "us", { usesProxy: true });
const { token } = await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
await cluster.requireSql(node, "shop", "CREATE TABLE orders(x)");
node.proxy.intercept = (request) =>
  !IS_CONTROL && request.url.startsWith("/bucket-ap") ? 503 : "pass";

await cluster.requireAdmin(node, "DELETE", "/databases/shop");
const undeletion = await cluster.sendAdmin(node, "POST", "/databases/shop/undelete", {
  id: token.split("-")[0],
});
reportVerdict(
  undeletion.status !== 201,
  `undelete with the database's id: ${undeletion.status} ${undeletion.status === 201 ? "" : undeletion.text}`,
);
