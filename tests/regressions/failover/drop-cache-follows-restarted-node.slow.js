// A node restarts while `sleep` with `drop_cache` waits for it. The request must go on with the new process, instead of
// calling the old one until it gets 504. CONTROL=1 resumes the node instead.
// Bug id: ops-153.
import { createDatabase } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, sleep, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({
  regions: ["us", "eu"],
  settings: { failure_timeout: "20s" },
});
const owner = await cluster.addNode("a", "us");
const peer = await cluster.addNode("b", "eu");
await waitUntil(
  async () =>
    (await cluster.requireAdmin(owner, "GET", "/nodes")).nodes.some(
      ({ id, state }) => id === peer.id && state === "active",
    ),
  60000,
  "node a has discovered node b",
);
await createDatabase(cluster, "shop", ["CREATE TABLE t(a)"]);
await cluster.requireAdmin(owner, "POST", "/databases/shop/sleep", {});
peer.process.kill("SIGSTOP");
const response = cluster.sendAdmin(owner, "POST", "/databases/shop/sleep", { drop_cache: true });
await sleep(3000);
if (IS_CONTROL) {
  peer.process.kill("SIGCONT");
} else {
  await cluster.stopNode(peer, "SIGKILL");
  await cluster.startNode(peer);
}
const { status, text } = await response;
reportVerdict(status !== 200, `sleep with drop_cache: ${status} ${text}`);
