// A purge fails if the pin of a live, damaged, deleted or relocated fork is damaged. CONTROL=1 then restores the pin and repeats the request.
import { IS_CONTROL, reportVerdict, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { createItemDatabase, damageObject } from "../support/purge_support.js";

const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const node = await cluster.addNode("us-1", "us");
const euNode = await cluster.addNode("eu-1", "eu");
const preparationsByFork = {
  live: () => {},
  damaged: () => damageObject(cluster, /manifests\/damaged$/),
  deleted: () => cluster.requireAdmin(node, "DELETE", "/databases/deleted"),
  relocated: async () => {
    await cluster.requireAdmin(euNode, "PATCH", "/databases/relocated", { primary_region: "eu" });
    await waitUntil(
      async () =>
        (await cluster.requireAdmin(euNode, "GET", "/databases/relocated")).data_region === "eu",
      30000,
      "the fork is relocated",
    );
  },
};
const statuses = {};
for (const [forkName, prepareFork] of Object.entries(preparationsByFork)) {
  const name = `source-${forkName}`;
  const sendPurge = () => cluster.sendAdmin(node, "DELETE", `/databases/${name}?purge=true`);
  await createItemDatabase(cluster, node, name);
  const { id } = await cluster.requireAdmin(node, "PUT", `/databases/${forkName}`, {
    fork_from: { database: name },
  });
  await prepareFork();
  const restorePin = await damageObject(cluster, new RegExp(`/pins/\\w+/\\d+/${id}$`));
  let purge = await sendPurge();
  if (IS_CONTROL) {
    await restorePin();
    purge = await sendPurge();
  }
  statuses[forkName] = purge.status;
}
reportVerdict(Object.values(statuses).includes(500), `the purges got ${JSON.stringify(statuses)}`);
