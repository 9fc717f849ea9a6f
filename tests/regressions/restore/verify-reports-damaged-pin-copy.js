// A damaged copy of a pin fails the source's purge, as a damaged pin does, but `verify` reports nothing. CONTROL=1 damages the pin.
// Bug id: ops-92.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { createItemDatabase, damageObject } from "../support/purge_support.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("us-1", "us");
await createItemDatabase(cluster, node, "source");
await cluster.requireAdmin(node, "PUT", "/databases/fork", { fork_from: { database: "source" } });
await damageObject(cluster, IS_CONTROL ? /pins\/\w+\/\d+\// : /-copy\//);
const verification = await cluster.sendAdmin(node, "POST", "/databases/fork/verify");
const purge = await cluster.sendAdmin(node, "DELETE", "/databases/source?purge=true");
reportVerdict(
  verification.status === 200 && purge.status !== 200,
  `verify ${verification.status}, purge ${purge.status}`,
);
