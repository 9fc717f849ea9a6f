// A database must be able to leave a region whose node no peer reaches, although that node still writes heartbeats.
// CONTROL=1 kills the node instead.
// Bug id: K34.
import { startTcpProxy } from "../support/core_cluster.js";
import { IS_CONTROL, findFreePort, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const peerPort = await findFreePort();
const peerProxy = await startTcpProxy(peerPort);
const usNode = await cluster.addNode("us-1", "us");
const euNode = await cluster.addNode("eu-1", "eu", {
  settings: {
    peer_listen: `127.0.0.1:${peerPort}`,
    advertise_peer_address: `127.0.0.1:${peerProxy.port}`,
    idle_timeout: "10m",
  },
});
await cluster.requireAdmin(euNode, "PUT", "/databases/shop", {});
await cluster.requireSql(euNode, "shop", "CREATE TABLE item (label)");
if (IS_CONTROL) await cluster.stopNode(euNode, "SIGKILL");
peerProxy.cut();
const move = await cluster.sendAdmin(usNode, "PATCH", "/databases/shop", { primary_region: "us" });
const write = await cluster.runSql(usNode, "shop", "INSERT INTO item VALUES (1)");
reportVerdict(write.status !== 200, `move: ${move.status}; write: ${write.status}`);
