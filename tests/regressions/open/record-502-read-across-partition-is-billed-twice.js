// `usage.requests` must count a read once, also if its node retries it after a partition.
// CONTROL=1 omits the partition.
import net from "node:net";

import { findFreePort, IS_CONTROL, reportVerdict, sleep, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const READ_COUNT = 100,
  PARTITION_MS = 4000;

const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const [peerPort, proxyPort] = [await findFreePort(), await findFreePort()];
// Like TCP, the proxy delivers the blocked bytes when the partition ends.
let partitionEnd = Promise.resolve();
net
  .createServer({ noDelay: true }, (client) => {
    const server = net.connect({ host: "127.0.0.1", port: peerPort, noDelay: true });
    for (const [input, output] of [
      [client, server],
      [server, client],
    ])
      input
        .on("error", () => {})
        .on("data", (chunk) => partitionEnd.then(() => output.write(chunk)))
        .on("close", () => partitionEnd.then(() => output.end()));
  })
  .listen(proxyPort, "127.0.0.1");
const primary = await cluster.addNode("us-1", "us", {
  settings: {
    peer_listen: `127.0.0.1:${peerPort}`,
    advertise_peer_address: `127.0.0.1:${proxyPort}`,
  },
});
const forwarder = await cluster.addNode("eu-1", "eu");
await cluster.requireAdmin(primary, "PUT", "/databases/shop", {});
await cluster.requireSql(primary, "shop", "CREATE TABLE orders(total)");
await waitUntil(
  async () =>
    (await cluster.runSql(forwarder, "shop", "SELECT count(*) FROM orders")).status === 200,
  30000,
  "eu-1 forwards reads",
);
const readRequestCount = async () =>
  (await cluster.requireAdmin(primary, "GET", "/databases/shop")).usage.requests;
const initialCount = await readRequestCount();

if (!IS_CONTROL) partitionEnd = sleep(PARTITION_MS);
const responses = await Promise.all(
  Array.from({ length: READ_COUNT }, () =>
    cluster.runSql(forwarder, "shop", "SELECT count(*) FROM orders"),
  ),
);
await partitionEnd;
await sleep(2000);
const countedRequests = (await readRequestCount()) - initialCount;
reportVerdict(
  countedRequests > READ_COUNT,
  `${READ_COUNT} reads were sent, ${responses.filter(({ status }) => status === 200).length} succeeded, and usage.requests rose by ${countedRequests}`,
);
