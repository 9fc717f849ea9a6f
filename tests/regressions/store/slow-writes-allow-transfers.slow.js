// On a store whose PUTs take 400 ms longer than its GETs, a node with 40 commits a second paces all background requests to
// 128 KiB/s for as long as those commits last. Exports, verifications and imports then fail. CONTROL=1 omits the delay.
import { IS_CONTROL, reportVerdict, sendRequest, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const TIMEOUT_MS = 120000;
const intercept = async ({ method }) => {
  if (method === "PUT" && !IS_CONTROL) await sleep(400);
  return "pass";
};
const cluster = await ManualCluster.start();
const node = await cluster.addNode("us-1", "us", { intercept });
for (const name of ["shop", "events"]) {
  await cluster.requireAdmin(node, "PUT", `/databases/${name}`, {});
  await cluster.requireSql(node, name, "CREATE TABLE item (body)");
}
await cluster.requireSql(
  node,
  "shop",
  "INSERT INTO item SELECT randomblob(1000) FROM generate_series(1, 40000)",
);
const exportUrl = `${node.url}/admin/v1/databases/shop/export`;
const file = Buffer.from(await (await fetch(exportUrl)).arrayBuffer());
await cluster.requireAdmin(node, "POST", "/databases/shop/sleep", { drop_cache: true });

setInterval(() => cluster.runSql(node, "events", "INSERT INTO item VALUES (1)"), 25);
await sleep(5000);
const options = { timeoutMs: TIMEOUT_MS };
const responses = await Promise.all([
  sendRequest(exportUrl, options),
  cluster.sendAdmin(node, "POST", "/databases/shop/verify", {}, options),
  cluster.sendAdmin(node, "POST", "/databases/copy/import", file, options),
]);
const failure = responses.find(({ status }) => status !== 200 && status !== 201);
reportVerdict(
  failure !== undefined,
  `export, verify and import of 40 MB got ${responses.map(({ status }) => status)} ${failure?.text ?? ""}`,
);
