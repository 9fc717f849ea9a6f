// A node retains the claim of a sleeping database and pauses for 3 s, so its peer takes the database over. After the
// pause, the store answers the GETs of that node's log slots with 503. The database gets a PATCH and one read.
// CONTROL=1 omits those errors.
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sendAdmin,
  sleep,
  waitUntil,
} from "../support/harness.js";
import * as core from "../support/proxied_cluster.js";

const IDLE_TIMEOUT_SECONDS = Number(process.env.IDLE_TIMEOUT_SECONDS ?? 2);
const { nodes } = await core.startProxiedCluster(["us-1", "us-2"], {
  hasDiskCache: true,
  flags: [`--idle-timeout=${IDLE_TIMEOUT_SECONDS}s`],
});
const runWithRetries = async (node, sql) => {
  let response;
  await waitUntil(
    async () => ![429, 503].includes((response = await runPipeline(node, "shop", sql)).status),
    60000,
    sql,
  );
  return core.requireSuccess(response);
};
await core.createDatabase(nodes[0], "shop", { cache_policy: "always" });
const ownerId = core.getServingNodeId(
  await runWithRetries(nodes[0], ["CREATE TABLE t(value)", "INSERT INTO t VALUES (1)"]),
);
const [owner, peer] = ownerId === "us-1" ? nodes : nodes.toReversed();
await waitUntil(
  async () => (await core.readMetric(owner, "wakedb_retained_claims")) === 1,
  60000,
  "the claim is retained",
);

owner.process.kill("SIGSTOP");
await sleep(3000);
await runWithRetries(peer, "INSERT INTO t VALUES (2)");
if (!IS_CONTROL)
  owner.proxy.selectFault = ({ method, url }) =>
    method === "GET" && /\/log\/\w{32}\/\d+$/.test(url) ? { status: 503 } : undefined;
owner.process.kill("SIGCONT");
await waitUntil(
  async () => (await core.readMetric(peer, 'wakedb_cluster_nodes{state="active"}')) === 2,
  30000,
  "the node is active",
);
core.requireSuccess(await sendAdmin(peer, "PATCH", "/databases/shop", { labels: { plan: "pro" } }));
await sleep(300);
const read = await runPipeline(owner, "shop", "SELECT count(*) FROM t");
console.log("the read:", read.status, read.rows[0]);
await sleep(IDLE_TIMEOUT_SECONDS * 1000 + 3000);
const { signalCode } = owner.process;
console.log(owner.readLog().split("\n").slice(-12).join("\n"));
reportVerdict(
  signalCode !== null,
  signalCode ? `${owner.id} has crashed with ${signalCode}` : `${owner.id} is running`,
);
