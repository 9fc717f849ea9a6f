// A purge on a draining node that owned the database waits for a log stream that never opens. The
// drain lasts until drain_timeout, and the purge gets no response.
// CONTROL=1 deletes the database without a purge.
// Bug id: client-34.
import { IS_CONTROL, reportVerdict, sendRequest, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ settings: { drain_delay: "5s" } });
const owner = await cluster.addNode("us-1", "us");
await cluster.requireAdmin(owner, "PUT", "/databases/shop", {});
await cluster.requireSql(owner, "shop", "CREATE TABLE orders (id)");
await cluster.addNode("us-2", "us");

const startTime = performance.now();
const stopped = cluster.stopNode(owner);
await waitUntil(
  async () => (await sendRequest(`${owner.url}/readyz`)).status === 503,
  30000,
  "the node drains",
);
const path = `/databases/shop${IS_CONTROL ? "" : "?purge=true"}`;
const { status } = await cluster.sendAdmin(owner, "DELETE", path);
await stopped;
const drainSeconds = Math.round((performance.now() - startTime) / 1000);
reportVerdict(
  status === 0,
  `the request got status ${status}, and the drain took ${drainSeconds} s`,
);
