// A staging node runs on a copy of production's bucket, heartbeats included, with the same secret.
// Bug id: ops-02.
import { reportVerdict, sendRequest, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({
  settings: { store: "s3://bucket-us/production", region_store: [] },
});
const production = await cluster.addNode("us-1", "us");
for (const key of await cluster.listKeys("us")) {
  const body = Buffer.from(await (await fetch(cluster.buildObjectUrl("us", key))).arrayBuffer());
  const url = cluster.buildObjectUrl("us", key.replace("production", "staging"));
  await sendRequest(url, { method: "PUT", body });
}
await cluster.addNode("staging-1", "us", { settings: { store: "s3://bucket-us/staging" } });
let hasJoined = false;
await waitUntil(
  async () => {
    const { text } = await sendRequest(`${production.url}/metrics`);
    const { nodes } = await cluster.requireAdmin(production, "GET", "/nodes");
    hasJoined = nodes.some(({ id }) => id === "staging-1");
    return hasJoined || /^wakedb_peer_handshake_failures_total [1-9]/m.test(text);
  },
  30000,
  "the staging node has contacted production",
);
reportVerdict(hasJoined, `production lists the staging node: ${hasJoined}`);
