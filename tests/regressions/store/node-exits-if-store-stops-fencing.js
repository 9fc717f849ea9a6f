// A store that starts to ignore If-None-Match while a node runs must stop that node, as it would prevent its start.
// An outage of the check's keys must not. CONTROL=1 keeps the store correct, and expects the node to keep running.
// Bug id: R2.
import fs from "node:fs";
import { IS_CONTROL, reportVerdict, sleep, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("us-1", "us", {
  usesProxy: true,
  settings: { store_check_interval: "200ms" },
});
await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
await cluster.requireSql(node, "shop", "CREATE TABLE item AS SELECT 1 AS value");

let resetCount = 0;
node.proxy.intercept = ({ url }) => (url.includes("/checks/") && ++resetCount ? "reset" : "pass");
await waitUntil(() => resetCount > 100, 60000, "a check has met the outage");
await cluster.requireSql(node, "shop", "INSERT INTO item VALUES (2)");

node.proxy.intercept = (request) => {
  if (!IS_CONTROL && request.url.includes("/checks/")) delete request.headers["if-none-match"];
  return "pass";
};
const deadline = Date.now() + (IS_CONTROL ? 3000 : 90000);
while (node.process.exitCode === null && Date.now() < deadline) await sleep(50);
const { exitCode } = node.process;
const isRefused = exitCode === 1 && fs.readFileSync(node.log, "utf8").includes("store_refused");
reportVerdict(IS_CONTROL ? exitCode !== null : !isRefused, `the node's exit code is ${exitCode}`);
