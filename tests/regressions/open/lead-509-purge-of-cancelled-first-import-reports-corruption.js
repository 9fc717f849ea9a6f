// The first import of a name is interrupted by a crash. Garbage collection cancels it after creation_timeout,
// while the operator purges the name. CONTROL=1 first creates and purges a database of that name.
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sendAdmin,
  sendRequest,
  sleep,
} from "../support/harness.js";
import * as core from "../support/proxied_cluster.js";

const {
  nodes: [node],
  storeUrl,
} = await core.startProxiedCluster(["us-1"], {
  flags: [
    "--creation-timeout=3s",
    "--collection-pass-interval=5s",
    "--collection-step-interval=10ms",
  ],
});
const countLayers = async () =>
  (await sendRequest(`${storeUrl}/wakedb-us?list-type=2`)).text.match(/<Key>\w+\/layers\//g)
    ?.length ?? 0;
await core.createDatabase(node, "source");
core.requireSuccess(
  await runPipeline(node, "source", ["CREATE TABLE t(value)", "INSERT INTO t VALUES (1)"]),
);
const file = Buffer.from(
  await (await fetch(`${node.url}/admin/v1/databases/source/export`)).arrayBuffer(),
);
core.requireSuccess(await sendAdmin(node, "DELETE", "/databases/source?purge=true"));
if (IS_CONTROL) {
  await core.createDatabase(node, "shop");
  core.requireSuccess(await sendAdmin(node, "DELETE", "/databases/shop?purge=true"));
}
await new Promise((resolve) => {
  node.proxy.selectFault = ({ method, url }) =>
    method === "PUT" && url.includes("/layers/")
      ? { handleReply: resolve, responseDelayMs: 5000 }
      : undefined;
  sendAdmin(node, "POST", "/databases/shop/import", file);
});
await node.stop();
node.proxy.selectFault = () => undefined;
await node.start();

// Purges until a purge or the collector has deleted the import's layer.
const outcomes = [];
for (
  const endTime = Date.now() + 60000;
  Date.now() < endTime && (await countLayers()) > 0;
  await sleep(500)
) {
  const response = await sendAdmin(node, "DELETE", "/databases/shop?purge=true");
  outcomes.push(`${response.status} ${response.json?.message ?? ""}`);
}
const errors = outcomes.filter((outcome) => outcome.startsWith("500"));
console.log([...new Set(outcomes)]);
reportVerdict(
  errors.length > 0,
  `${errors.length} of ${outcomes.length} purges got ${errors[0] ?? "500"}`,
);
