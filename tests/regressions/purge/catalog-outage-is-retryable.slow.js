// In an outage of the catalog's bucket, a purge gets 504 after 2 minutes, although it has erased nothing.
// CONTROL=1 omits the outage.
// Bug id: ops-131.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const node = await cluster.addNode("eu-1", "eu", { usesProxy: true });
for (const name of ["deleted", "live", "other"]) {
  await cluster.requireAdmin(node, "PUT", `/databases/${name}`, {});
  await cluster.requireSql(node, name, "CREATE TABLE item AS SELECT 1 AS value");
}
await cluster.requireAdmin(node, "DELETE", "/databases/deleted");
if (!IS_CONTROL)
  node.proxy.intercept = (request) => (request.url.startsWith("/bucket-us") ? "reset" : "pass");
async function measureRequest(method, path, body) {
  const startTime = Date.now();
  const { status, text } = await cluster.sendAdmin(node, method, path, body, { timeoutMs: 250000 });
  console.log(method, path, text);
  return { status, summary: `${method} ${path} got ${status} after ${Date.now() - startTime} ms` };
}
const results = await Promise.all([
  measureRequest("POST", "/databases/deleted/purge", {}),
  measureRequest("DELETE", "/databases/live?purge=true"),
  measureRequest("DELETE", "/databases/other"),
]);
node.proxy.intercept = () => "pass";
results.push(await measureRequest("POST", "/databases/deleted/undelete", {}));
const [purge, , , undeletion] = results.map((result) => result.status);
const isExpected = IS_CONTROL
  ? purge < 300 && undeletion === 404
  : purge === 503 && undeletion < 300;
reportVerdict(!isExpected, results.map((result) => result.summary).join("; "));
