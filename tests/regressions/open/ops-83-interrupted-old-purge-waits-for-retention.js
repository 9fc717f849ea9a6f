// A 0.2.0 node crashes during `delete --purge`, after its tombstone. This build then keeps the layers for the retention period,
// although the database cannot be listed or undeleted.
import { reportVerdict } from "../support/harness.js";
import { pollUntil } from "../support/known_support.js";
import { loadFixture } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { createItemDatabase } from "../support/purge_support.js";

const cluster = await ManualCluster.start({
  settings: {
    collection_grace_period: "1s",
    collection_step_interval: "10ms",
    collection_pass_interval: "500ms",
  },
});
await loadFixture(
  cluster,
  "interrupted-old-purge",
  async (node) => {
    await createItemDatabase(cluster, node, "shop");
    await cluster.requireAdmin(node, "POST", "/databases/shop/sleep", {});
    node.proxy.intercept = ({ method, url }) => {
      if (method !== "PUT" || !url.includes("/purged/")) return "pass";
      node.process.kill("SIGKILL");
      return "reset";
    };
    await cluster.sendAdmin(node, "DELETE", "/databases/shop?purge=true");
    await node.process.exited;
  },
  { usesProxy: true },
);
const node = await cluster.addNode("a", "us");
const undeletion = await cluster.sendAdmin(node, "POST", "/databases/shop/undelete", {});
const countLayers = async () => (await cluster.listKeys("us", /\/layers\//)).length;
const isCollected = await pollUntil(async () => (await countLayers()) === 0, 25000);
reportVerdict(!isCollected, `${await countLayers()} layers remain; undelete: ${undeletion.status}`);
