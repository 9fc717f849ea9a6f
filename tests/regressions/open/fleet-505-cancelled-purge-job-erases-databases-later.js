// A cancelled job keeps retrying the databases whose attempts had no effect, and purges them when a fault ends.
// CONTROL=1 cancels a job whose attempts have not begun, because the fault blocks its selection.
import { formatJob, makeNames, PeerLinks, waitForMembership } from "../support/fleet_support.js";
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const links = new PeerLinks();
const usNode = await links.addNode(cluster, "node-us", "us", { usesProxy: true });
const euNode = await links.addNode(cluster, "node-eu", "eu");
await waitForMembership(cluster);
const names = makeNames("shop-", 20);
for (const name of names) {
  await cluster.requireAdmin(euNode, "PUT", `/databases/${name}`, {});
  await cluster.requireSql(euNode, name, "CREATE TABLE item (value)");
}

links.isolateNodes([euNode.id]);
if (IS_CONTROL)
  usNode.proxy.intercept = ({ url }) => (url.includes("job-selections") ? 503 : "pass");
const { id } = await cluster.requireAdmin(usNode, "POST", "/jobs", {
  kind: "purge",
  selector: { prefix: "shop-" },
});
await sleep(3000);
await cluster.requireAdmin(usNode, "POST", `/jobs/${id}/cancel`, {});

// Long after the 2 s of jobs.md, the operator finds the databases intact, and their tenants write.
await sleep(30000);
const intactNames = [];
for (const name of names) {
  if ((await cluster.runSql(euNode, name, "INSERT INTO item VALUES (1)")).status === 200)
    intactNames.push(name);
}
links.isolateNodes([]);
usNode.proxy.intercept = () => "pass";
await sleep(15000);

let lostCount = 0;
for (const name of intactNames)
  lostCount += (await cluster.runSql(euNode, name, "SELECT * FROM item")).status === 404;
const { databases } = await cluster.requireAdmin(usNode, "GET", "/deleted-databases");
reportVerdict(
  lostCount > 0,
  `${intactNames.length} databases accepted a write 30 s after the cancellation; then ${lostCount} were purged ` +
    `(${databases.length} restorable); the job has ${formatJob(await cluster.requireAdmin(usNode, "GET", `/jobs/${id}`))}`,
);
