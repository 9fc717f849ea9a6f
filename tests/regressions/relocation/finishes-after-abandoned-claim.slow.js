// After a move, the new region's claim is stored, but its node gets no response until the wake has failed. No further
// query follows. CONTROL=1 delivers the responses.
import { IS_CONTROL, reportVerdict, runPipeline, sendAdmin, sleep } from "../support/harness.js";
import * as core from "../support/proxied_cluster.js";

const {
  nodes: [usNode, euNode],
} = await core.startProxiedCluster(["us-1", "eu-1"], {
  flags: ["--collection-pass-interval=2s", "--request-timeout=3s"],
});
const readStatus = async () =>
  core.requireSuccess(await sendAdmin(usNode, "GET", "/databases/shop")).json;
await core.createDatabase(usNode, "shop");
core.requireSuccess(await runPipeline(usNode, "shop", "CREATE TABLE t(value)"));

// Keeps the copy running until the query has arrived.
let isFaultActive = true;
let isClaimSent = false;
euNode.proxy.selectFault = ({ method, url }) => {
  if (!isFaultActive) return undefined;
  if (method === "PUT" && url.includes("/layers/")) return { requestDelayMs: 2000 };
  if (IS_CONTROL || !/^\/wakedb-us\/.*manifests\/shop/.test(url)) return undefined;
  isClaimSent ||= method === "PUT";
  return isClaimSent ? { dropsResponse: true } : undefined;
};
core.requireSuccess(await sendAdmin(usNode, "PATCH", "/databases/shop", { primary_region: "eu" }));
console.log("the read:", (await runPipeline(euNode, "shop", "SELECT * FROM t")).status);
await sleep(5000);
isFaultActive = false;

let status;
for (const endTime = Date.now() + 60000; Date.now() < endTime; await sleep(1000))
  if ((status = await readStatus()).data_region === "eu") break;
console.log(
  status.state,
  euNode.readLog().match(/.*(relocat|claim).*/g),
  `primaries: ${await core.readMetric(euNode, "wakedb_primaries")}`,
);
reportVerdict(
  status.data_region !== "eu",
  `data_region is ${status.data_region} and primary_region is ${status.primary_region}`,
);
