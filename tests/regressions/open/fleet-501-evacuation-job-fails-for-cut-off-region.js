// A patch job cannot evacuate a region that is cut off, although `db move` of the same databases works.
// CONTROL=1 keeps the links. JOB_TIMEOUT_MS=150000 waits until the job has failed.
import {
  formatJob,
  makeNames,
  PeerLinks,
  waitForJob,
  waitForMembership,
} from "../support/fleet_support.js";
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const links = new PeerLinks();
const usNode = await links.addNode(cluster, "node-us", "us");
const euNode = await links.addNode(cluster, "node-eu", "eu");
await waitForMembership(cluster);
for (const name of [...makeNames("shop-", 4), "manual"]) {
  await cluster.requireAdmin(euNode, "PUT", `/databases/${name}`, {});
  await cluster.requireSql(euNode, name, "CREATE TABLE item (value)");
  // A sleeping database needs no node of its region.
  await cluster.requireAdmin(euNode, "POST", `/databases/${name}/sleep`, {});
}
if (!IS_CONTROL) links.isolateNodes(["node-eu"]);

const moveStartTime = Date.now();
await cluster.requireAdmin(usNode, "PATCH", "/databases/manual", { primary_region: "us" });
const moveMs = Date.now() - moveStartTime;
const { id } = await cluster.requireAdmin(usNode, "POST", "/jobs", {
  kind: "patch",
  selector: { region: "eu" },
  settings: { primary_region: "us" },
});
const job = await waitForJob(cluster, usNode, id, Number(process.env.JOB_TIMEOUT_MS ?? 60000));
reportVerdict(
  job.state !== "succeeded" || job.done_count !== 4,
  `a PATCH moved one database in ${moveMs} ms; the job has ${formatJob(job)}`,
);
