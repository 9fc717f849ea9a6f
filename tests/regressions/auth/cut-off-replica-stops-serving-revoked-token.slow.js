// A replica that a revocation does not reach must stop serving the revoked token within a bounded time (here 60 s).
// Region eu is cut off from the other node and from the store. CONTROL=1 omits the partition.
// Bug id: known-10.
import { startTcpProxy } from "../support/core_cluster.js";
import { IS_CONTROL, findFreePort, reportVerdict, sleep, waitUntil } from "../support/harness.js";
import { pollUntil } from "../support/known_support.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ regions: ["us", "eu"], usesAuthentication: true });
const proxies = [];
async function addProxy(targetPort) {
  proxies.push(await startTcpProxy(targetPort));
  return proxies.at(-1).port;
}
async function addNode(region, settings) {
  const peerPort = await findFreePort();
  return cluster.addNode(`${region}-1`, region, {
    settings: {
      peer_listen: `127.0.0.1:${peerPort}`,
      advertise_peer_address: `127.0.0.1:${await addProxy(peerPort)}`,
      ...settings,
    },
  });
}
const primary = await addNode("us");
const replica = await addNode("eu", {
  store_endpoint: `http://127.0.0.1:${await addProxy(cluster.storePort)}`,
});
await waitUntil(
  async () => (await cluster.readFormatLevel(primary)) >= 2,
  20000,
  "the format level is at least 2",
);
await cluster.requireAdmin(primary, "PUT", "/databases/shop", {});
const authToken = cluster.signToken({ id: "shop" });
const { token } = await cluster.requireSql(
  primary,
  "shop",
  ["CREATE TABLE item (label)", "INSERT INTO item VALUES ('private')"],
  { authToken },
);
const readReplica = () =>
  cluster.runSql(replica, "shop", "SELECT label FROM item", {
    authToken,
    headers: { "wakedb-min-token": token },
  });
await waitUntil(
  async () => (await readReplica()).headers.get("wakedb-served-by")?.includes("replica"),
  30000,
  "the replica serves reads",
);

if (!IS_CONTROL) proxies.forEach((proxy) => proxy.cut());
await sleep(5000);
await cluster.requireAdmin(primary, "POST", "/databases/shop/revoke-tokens", {});
const revocationTime = Date.now();
const primaryStatus = (await cluster.runSql(primary, "shop", "SELECT 1", { authToken })).status;
let response;
const isRefused = await pollUntil(
  async () => (response = await readReplica()).status !== 200,
  65000,
  1000,
);
reportVerdict(
  !isRefused,
  `primary: ${primaryStatus}; replica ${Math.round((Date.now() - revocationTime) / 1000)} s after the revocation: ${response.status} ${response.rows[0] ?? ""}`,
);
