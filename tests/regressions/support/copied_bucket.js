// Shared by the scripts in which a node runs on a copy of a cluster's bucket, heartbeats included, with the same secret.
import { IS_CONTROL, reportVerdict, sendRequest, waitUntil } from "./harness.js";
import { ManualCluster } from "./ops_cluster.js";

/** Reports whether the original's node in "us" accepts such a node in `region` while it cannot read that node's heartbeat. CONTROL=1 lets it. */
export async function checkJoinDuringReadOutage(region) {
  const buildSettings = (prefix) => ({
    store: `s3://bucket-us/${prefix}`,
    region_store: ["us", "eu"].map((name) => `${name}=s3://bucket-${name}/${prefix}`),
  });
  const cluster = await ManualCluster.start({
    regions: ["us", "eu"],
    settings: buildSettings("production"),
  });
  const production = await cluster.addNode("us-1", "us", { usesProxy: true });
  await cluster.addNode("eu-1", "eu");
  for (const name of ["us", "eu"]) {
    for (const key of await cluster.listKeys(name)) {
      const response = await fetch(cluster.buildObjectUrl(name, key));
      const body = Buffer.from(await response.arrayBuffer());
      const url = cluster.buildObjectUrl(name, key.replace("production", "staging"));
      if (response.ok) await sendRequest(url, { method: "PUT", body });
    }
  }
  production.proxy.intercept = ({ url }) =>
    !IS_CONTROL && url.includes("staging-1") ? 503 : "pass";
  await cluster.addNode("staging-1", region, { settings: buildSettings("staging") });
  let hasJoined = false;
  await waitUntil(
    async () => {
      const { text } = await sendRequest(`${production.url}/metrics`);
      const { nodes } = await cluster.requireAdmin(production, "GET", "/nodes");
      hasJoined = nodes.some(({ id }) => id === "staging-1");
      return hasJoined || /^wakedb_peer_handshake_failures_total ([3-9]|\d\d)/m.test(text);
    },
    60000,
    "the staging node has contacted production",
  );
  reportVerdict(hasJoined, `production lists the staging node: ${hasJoined}`);
}
