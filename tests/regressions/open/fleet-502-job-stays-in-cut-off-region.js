// A job on databases of region us stops while the region of its worker, eu, is cut off. CONTROL=1 kills the worker's
// node instead. KEEPS_BUCKET=1 cuts only the peer links; with JOB_TIMEOUT_MS=150000 the job then shows failed databases.
import {
  formatJob,
  makeNames,
  PeerLinks,
  waitForJob,
  waitForMembership,
} from "../support/fleet_support.js";
import { IS_CONTROL, reportVerdict, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ regions: ["us", "eu"], profile: "standard" });
const links = new PeerLinks();
const usNode = await links.addNode(cluster, "node-us", "us");
const euNode = await links.addNode(cluster, "node-eu", "eu", { usesProxy: true });
await waitForMembership(cluster);
const names = makeNames("shop-", 60);
await Promise.all(
  names.map((name) => cluster.requireAdmin(usNode, "PUT", `/databases/${name}`, {})),
);

const { id } = await cluster.requireAdmin(euNode, "POST", "/jobs", {
  kind: "migrate",
  selector: { prefix: "shop-" },
  migration: { name: "add-item", sql: "CREATE TABLE item (value)" },
  concurrency: 2,
});
const isRunning = async () =>
  (await cluster.requireAdmin(usNode, "GET", `/jobs/${id}`)).phase === "running";
await waitUntil(isRunning, 20000, `job ${id} has selected its databases`);
if (IS_CONTROL) {
  await cluster.stopNode(euNode, "SIGKILL");
} else {
  links.isolateNodes([euNode.id]);
  if (!process.env.KEEPS_BUCKET)
    euNode.proxy.intercept = ({ url }) => (url.startsWith("/bucket-us") ? "reset" : "pass");
}
const job = await waitForJob(cluster, usNode, id, Number(process.env.JOB_TIMEOUT_MS ?? 60000));
for (const name of names) await cluster.requireSql(usNode, name, "CREATE TABLE probe (value)");
reportVerdict(
  job.state !== "succeeded",
  `all ${names.length} databases accept writes; the job has ${formatJob(job)} last_error=${job.last_error}`,
);
