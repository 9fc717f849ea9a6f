// The collector of 0.2.0 releases the pin of a fork that has replaced its inherited layers, but not the pin's copy.
// After the upgrade, that copy keeps the layers of the purged source.
// Bug id: ops-90.
import { getReleasePath, reportVerdict, waitUntil } from "../support/harness.js";
import { pollUntil } from "../support/known_support.js";
import { loadFixture } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { INSERT_MARKED_ROW, createItemDatabase, listMarkedKeys } from "../support/purge_support.js";

const COLLECTION_SETTINGS = {
  retention_period: "1s",
  collection_grace_period: "1s",
  collection_step_interval: "10ms",
  collection_pass_interval: "200ms",
};
const cluster = await ManualCluster.start();
const listMarkedLayers = async () =>
  (await listMarkedKeys(cluster)).filter((key) => key.includes("/layers/"));
await loadFixture(
  cluster,
  "purge-ignores-released-pin-copy",
  async (node) => {
    await createItemDatabase(cluster, node, "source");
    await cluster.requireSql(node, "source", INSERT_MARKED_ROW);
    await cluster.requireAdmin(node, "POST", "/databases/source/sleep", {});
    await cluster.requireAdmin(node, "PUT", "/databases/fork", {
      fork_from: { database: "source" },
    });
    await cluster.stopNode(node);
    await cluster.startNode(
      Object.assign(node, { binary: getReleasePath("0.2.0"), settings: COLLECTION_SETTINGS }),
    );
    await cluster.requireSql(node, "fork", ["DELETE FROM item", "VACUUM"]);
    for (let index = 0; index < 12; ++index) {
      await cluster.requireSql(
        node,
        "fork",
        "INSERT INTO item VALUES (randomblob(3000) || zeroblob(27000))",
      );
      await cluster.requireAdmin(node, "POST", "/databases/fork/sleep", {});
    }
    await cluster.requireSql(node, "fork", "INSERT INTO item VALUES (1)");
    await waitUntil(
      async () => (await cluster.listKeys("us", /\/pins\/\w+\/\d+\//)).length === 0,
      90000,
      "the collector has released the pin",
    );
  },
  { release: "0.3.0", settings: { max_format_level: 2 } },
);
if ((await listMarkedLayers()).length === 0) throw new Error("no layer of the fixture has the row");
const node = await cluster.addNode("a", "us", { settings: COLLECTION_SETTINGS });
// The purge can get 503 if the collector deletes the copy between its listing and its GET.
const PURGE_PATH = "/databases/source?purge=true";
const purge = await cluster.sendAdmin(node, "DELETE", PURGE_PATH);
if (purge.status === 503) await cluster.requireAdmin(node, "DELETE", PURGE_PATH);
else if (purge.status !== 200) throw new Error(`the purge got ${purge.status} ${purge.text}`);
const isErased = await pollUntil(async () => (await listMarkedLayers()).length === 0, 30000, 1000);
reportVerdict(
  !isErased,
  `layers with the purged row: [${await listMarkedLayers()}]; pins: [${await cluster.listKeys("us", /\/pins\//)}]`,
);
