// Release 0.2.0 wrote four layers, and the newest is lost. The state after the third flush cannot be forked, although its layers are
// intact. CONTROL=1 keeps the newest layer.
import { IS_CONTROL, reportVerdict, sendRequest } from "../support/harness.js";
import { loadFixture } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
// restore/earlier-fork-survives-missing-layer-of-release-0.2.0.js has its source. Each flush has one commit.
const { token, earlierKeys } = await loadFixture(cluster, "missing-layer-in-previous-history");
for (const key of await cluster.listKeys("us", /\/layers\//)) {
  if (!IS_CONTROL && !earlierKeys.includes(key))
    await sendRequest(cluster.buildObjectUrl("us", key), { method: "DELETE" });
}
const node = await cluster.addNode("a", "us");
const { status, json } = await cluster.sendAdmin(node, "PUT", "/databases/copy", {
  fork_from: { database: "shop", token: token.replace(/1$/, "3") },
});
reportVerdict(status !== 201, `the fork of the third state got ${status} ${json?.message ?? ""}`);
