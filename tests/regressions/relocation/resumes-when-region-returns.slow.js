// A database is moved to eu while that region has no node, so us serves it as a substitute. Then eu returns, and
// the substitute releases it. CONTROL=1 starts the node of eu before the move.
// Bug id: simulation-01.
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sendAdmin,
  sleep,
  waitUntil,
} from "../support/harness.js";
import * as core from "../support/proxied_cluster.js";

const {
  nodes: [usNode, euNode],
} = await core.startProxiedCluster(["us-1", "eu-1"], { hasStoreProxies: false });
const runWithRetries = async (sql) => {
  let response;
  await waitUntil(
    async () => ![429, 503].includes((response = await runPipeline(usNode, "shop", sql)).status),
    60000,
    sql,
  );
  return core.requireSuccess(response);
};
const readStatus = async () =>
  core.requireSuccess(await sendAdmin(usNode, "GET", "/databases/shop")).json;
await core.createDatabase(usNode, "shop");
await runWithRetries("CREATE TABLE t(value)");
await euNode.stop();
await waitUntil(() => usNode.readLog().includes("region_lost"), 60000, "eu is lost");
if (IS_CONTROL) {
  await euNode.start();
  await sleep(3000);
}
core.requireSuccess(await sendAdmin(usNode, "PATCH", "/databases/shop", { primary_region: "eu" }));
console.log("served by", core.getServingNodeId(await runWithRetries("INSERT INTO t VALUES (1)")));
if (!IS_CONTROL) await euNode.start();

let status;
for (const endTime = Date.now() + 60000; Date.now() < endTime; await sleep(1000))
  if ((status = await readStatus()).data_region === "eu") break;
const logLines = (usNode.readLog() + euNode.readLog()).match(/.*relocat.*/g);
console.log(status.state, status.primary_region, status.data_region, logLines);
await runWithRetries("SELECT * FROM t");
await sleep(3000);
console.log("after a wake, data_region is", (await readStatus()).data_region);
reportVerdict(
  status.data_region !== "eu",
  `data_region is ${status.data_region} and primary_region is ${status.primary_region}`,
);
