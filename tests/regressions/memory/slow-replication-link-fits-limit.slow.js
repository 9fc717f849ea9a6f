// X9, L14: the link to a replica's region is slower than the writes. The flushed records that subscriptions
// retain must not make the primary's node refuse queries. CONTROL=1 does not limit the link.
// Bug id: core-70.
import net from "node:net";
import { findFreePort, IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { readMemoryMib, readMetric, startProbe } from "../support/stress_common.js";

const LINK_BYTES_PER_SECOND = 1e6;
const DATABASE_COUNT = 40;
const WRITE_COUNT = 100;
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
      if (IS_CONTROL || chunk.length < 2000) return;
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
  settings: { memory_limit: "512MiB", advertise_peer_address: `127.0.0.1:${proxyPort}` },
});
const replicaNode = await cluster.addNode("eu-1", "eu");
const names = Array.from({ length: DATABASE_COUNT }, (_, index) => `tenant-${index}`);
for (const name of [...names, "bystander"]) {
  await cluster.requireAdmin(primaryNode, "PUT", `/databases/${name}`, { primary_region: "us" });
  await cluster.requireSql(primaryNode, name, "CREATE TABLE t(id INTEGER PRIMARY KEY, x)");
}
for (const name of names)
  startProbe(replicaNode, name, "/*+ max_staleness_ms=1000 */ SELECT count(*) FROM t", 1000);
await sleep(3000);

const probe = startProbe(primaryNode, "bystander", "SELECT count(*) FROM t");
let refusedWriteCount = 0;
for (let round = 0; round < WRITE_COUNT; round++) {
  for (const name of names) {
    const [response] = await Promise.all([
      cluster.runSql(primaryNode, name, "REPLACE INTO t VALUES (1, randomblob(140000))"),
      sleep(7),
    ]);
    if (response.status !== 200) refusedWriteCount++;
  }
}
const result = await probe.stop();
const tailMib = (await readMetric(primaryNode, "wakedb_log_tail_bytes")) >> 20;
reportVerdict(
  result.failureCount + refusedWriteCount > 0,
  `${refusedWriteCount} of ${WRITE_COUNT * DATABASE_COUNT} serial writes and ${result.failureCount} of ${result.totalCount} bystander reads ` +
    `were refused; resident ${readMemoryMib(primaryNode.process.pid)} MiB, log tails ${tailMib} MiB ${result.lastError}`,
);
