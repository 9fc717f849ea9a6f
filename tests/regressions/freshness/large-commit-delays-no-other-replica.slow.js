// X9: all databases of two nodes share one channel. While one database with large commits outruns the link, the
// replica of an unwritten database must still prove its bound. CONTROL=1 writes as many bytes in commits of 100 KB.
// Bug id: core-74.
import net from "node:net";
import { findFreePort, IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { startProbe } from "../support/stress_common.js";

const LINK_BYTES_PER_SECOND = 2e6;
const COMMIT_BYTES = IS_CONTROL ? 1e5 : 6e6;
const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const proxyPort = await findFreePort();
let idleTime = 0;
net
  .createServer({ noDelay: true }, (client) => {
    const upstream = net.connect({
      port: cluster.nodes[0].peerPort,
      host: "127.0.0.1",
      noDelay: true,
    });
    client.pipe(upstream);
    upstream.on("data", (chunk) => {
      client.write(chunk);
      if (chunk.length < 2000) return;
      idleTime =
        Math.max(idleTime, performance.now()) + (1000 * chunk.length) / LINK_BYTES_PER_SECOND;
      upstream.pause();
      setTimeout(() => upstream.resume(), idleTime - performance.now());
    });
    for (const socket of [client, upstream])
      socket.on("error", () => {}).on("close", () => (client.destroy(), upstream.destroy()));
  })
  .listen(proxyPort, "127.0.0.1");
const primaryNode = await cluster.addNode("us-1", "us", {
  settings: { advertise_peer_address: `127.0.0.1:${proxyPort}` },
});
const replicaNode = await cluster.addNode("eu-1", "eu");
const READ = "/*+ max_staleness_ms=500 */ SELECT count(*) FROM t";
for (const name of ["busy", "quiet"]) {
  await cluster.requireAdmin(primaryNode, "PUT", `/databases/${name}`, { primary_region: "us" });
  await cluster.requireSql(primaryNode, name, "CREATE TABLE t(id INTEGER PRIMARY KEY, x)");
  startProbe(replicaNode, name, READ, 500);
}
await sleep(3000);
setInterval(
  () =>
    cluster.runSql(primaryNode, "busy", `REPLACE INTO t VALUES (1, randomblob(${COMMIT_BYTES}))`),
  (1000 * COMMIT_BYTES) / (1.5 * LINK_BYTES_PER_SECOND),
);
await sleep(4000);
const READ_COUNT = 100;
const responses = [];
for (let index = 0; index < READ_COUNT; index++, await sleep(150))
  responses.push(cluster.runSql(replicaNode, "quiet", READ));
const servedCount = (await Promise.all(responses)).filter((response) =>
  /replica/.test(response.headers.get("wakedb-served-by")),
).length;
reportVerdict(
  servedCount < 0.7 * READ_COUNT,
  `the replica of the unwritten database served ${servedCount} of ${READ_COUNT} reads`,
);
