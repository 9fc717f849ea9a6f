// A wake's claim is stored, but its node gets no response until the wake has failed. No further query follows. The status then stays
// `awake` without a token, although the owner answers and ownership_timeout has passed. CONTROL=1 delivers the responses.
import { IS_CONTROL, reportVerdict, runPipeline, sendAdmin, sleep } from "../support/harness.js";
import * as core from "../support/proxied_cluster.js";

const {
  nodes: [node],
} = await core.startProxiedCluster(["us-1"], {
  flags: ["--request-timeout=3s", "--idle-timeout=1s", "--ownership-timeout=2s"],
});
await core.createDatabase(node, "shop");
core.requireSuccess(await runPipeline(node, "shop", "CREATE TABLE t(value)"));
core.requireSuccess(await sendAdmin(node, "POST", "/databases/shop/sleep", {}));

let isClaimSent = false;
node.proxy.selectFault = ({ method, url }) => {
  if (IS_CONTROL || !url.includes("manifests/shop")) return undefined;
  isClaimSent ||= method === "PUT";
  return isClaimSent ? { dropsResponse: true } : undefined;
};
console.log("the write:", (await runPipeline(node, "shop", "INSERT INTO t VALUES (1)")).status);
await sleep(15000);
node.proxy.selectFault = () => undefined;

let status;
for (const endTime = Date.now() + 40000; Date.now() < endTime; await sleep(1000)) {
  status = core.requireSuccess(await sendAdmin(node, "GET", "/databases/shop")).json;
  if (status.token !== null) break;
}
reportVerdict(
  status.token === null,
  `the status has state=${status.state}, owner=${status.owner} and token=${status.token}`,
);
