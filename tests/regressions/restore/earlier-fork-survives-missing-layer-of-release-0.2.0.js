// Release 0.2.0 writes four layers, and the newest is lost. The state after the first flush must still be forked, because its layer is intact.
// CONTROL=1 writes them with the current release.
// Bug id: ops-03.
import { IS_CONTROL, reportVerdict, sendRequest } from "../support/harness.js";
import { loadFixture } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";

const FLUSH_COUNT = 4;
const cluster = await ManualCluster.start();
const { token, earlierKeys } = await loadFixture(
  cluster,
  "missing-layer-in-previous-history",
  async (node) => {
    await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
    const tokens = [];
    let earlierKeys;
    for (let index = 0; index < FLUSH_COUNT; ++index) {
      earlierKeys = await cluster.listKeys("us", /\/layers\//);
      const sql = `CREATE TABLE t${index} AS SELECT zeroblob(20000) AS body`;
      tokens.push((await cluster.requireSql(node, "shop", sql)).token);
      await cluster.requireAdmin(node, "POST", "/databases/shop/sleep", {});
    }
    return { token: tokens[0], earlierKeys };
  },
  { usesCurrentRelease: IS_CONTROL },
);
for (const key of await cluster.listKeys("us", /\/layers\//)) {
  if (!earlierKeys.includes(key))
    await sendRequest(cluster.buildObjectUrl("us", key), { method: "DELETE" });
}
const node = await cluster.addNode("a", "us");
const { status, json } = await cluster.sendAdmin(node, "PUT", "/databases/copy", {
  fork_from: { database: "shop", token },
});
reportVerdict(status !== 201, `the fork of the first state got ${status} ${json?.message ?? ""}`);
