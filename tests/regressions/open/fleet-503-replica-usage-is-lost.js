// The reads that replicas serve for a sleeping database are never billed if the database is deleted, moved or changed,
// or if its tokens are revoked. No node fails. CONTROL=1 first lets a write wake the primary, to which they then report.
import { waitForMembership } from "../support/fleet_support.js";
import { IS_CONTROL, reportVerdict, sleep, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const READ_COUNT = 200;
const cluster = await ManualCluster.start({ regions: ["us", "eu", "ap"], profile: "standard" });
const usNode = await cluster.addNode("us-1", "us");
const replicaNodes = [await cluster.addNode("eu-1", "eu"), await cluster.addNode("ap-1", "ap")];
await waitForMembership(cluster);

async function measureUsage(name, runOperation) {
  let sentCount = 0;
  const writeRow = async () => (
    await cluster.requireSql(usNode, name, "INSERT INTO item VALUES (1)"),
    sentCount++
  );
  const readRows = async (node) => {
    const response = await cluster.requireSql(node, name, "SELECT * FROM item", {
      headers: { "wakedb-max-staleness-ms": "10000" },
    });
    sentCount++;
    return response.headers.get("wakedb-served-by").includes("role=replica");
  };
  await cluster.requireAdmin(usNode, "PUT", `/databases/${name}`, {});
  await cluster.requireSql(usNode, name, "CREATE TABLE item (value)");
  sentCount++;
  for (const node of replicaNodes)
    await waitUntil(() => readRows(node), 20000, `${node.id} has a replica of ${name}`);
  await sleep(2000);
  await cluster.requireAdmin(usNode, "POST", `/databases/${name}/sleep`, {});
  await sleep(1000);
  for (let index = 0; index < READ_COUNT; index++) await Promise.all(replicaNodes.map(readRows));
  if (IS_CONTROL) await writeRow();
  // usage.md permits the loss of a replica's last second.
  await sleep(8000);
  await runOperation(`/databases/${name}`, writeRow);
  let billedCount = 0;
  // Longer than idle_timeout, so that every replica has closed.
  for (
    const deadline = Date.now() + 45000;
    billedCount < sentCount && Date.now() < deadline;
    await sleep(1000)
  ) {
    await cluster.sendAdmin(usNode, "GET", `/databases/${name}`);
    billedCount = (await cluster.requireAdmin(usNode, "GET", `/monthly-usage?prefix=${name}`))
      .databases[0].usage.requests;
  }
  return { name, sentCount, billedCount };
}

const sendAdmin = (...args) => cluster.requireAdmin(usNode, ...args);
const results = await Promise.all([
  measureUsage("deleted", (path) => sendAdmin("DELETE", path)),
  measureUsage("revoked", (path) => sendAdmin("POST", `${path}/revoke-tokens`, {})),
  measureUsage(
    "labelled",
    async (path, writeRow) => (
      await sendAdmin("PATCH", path, { labels: { plan: "pro" } }),
      writeRow()
    ),
  ),
  measureUsage(
    "moved",
    async (path, writeRow) => (
      await sendAdmin("PATCH", path, { primary_region: "eu" }),
      writeRow()
    ),
  ),
]);
reportVerdict(
  results.some(({ sentCount, billedCount }) => billedCount !== sentCount),
  results
    .map(
      ({ name, sentCount, billedCount }) =>
        `${name}: ${billedCount} of ${sentCount} requests billed`,
    )
    .join("; "),
);
