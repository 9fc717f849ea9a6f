// A node that is not the job's worker resumes from a pause, and applies a patch that a later job has reverted.
// CONTROL=1 kills that node instead.
import { formatJob, makeNames, waitForJob, waitForMembership } from "../support/fleet_support.js";
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ profile: "standard" });
const workerNode = await cluster.addNode("us-1", "us");
const otherNode = await cluster.addNode("us-2", "us", { usesProxy: true });
await waitForMembership(cluster);
await Promise.all(
  makeNames("shop-", 200).map((name) =>
    cluster.requireAdmin(workerNode, "PUT", `/databases/${name}`, {}),
  ),
);
const startPatch = (isReadOnly, concurrency) =>
  cluster.requireAdmin(workerNode, "POST", "/jobs", {
    kind: "patch",
    selector: { prefix: "shop-" },
    settings: { read_only: isReadOnly },
    concurrency,
  });
const countReadOnly = async () =>
  (await cluster.requireAdmin(workerNode, "GET", "/databases?limit=1000")).databases.filter(
    (status) => status.read_only,
  ).length;

// The proxy starts the fault at the node's first write of a manifest, and refuses that write.
let pauseTime;
otherNode.proxy.intercept = ({ method, url }) => {
  if (pauseTime || method !== "PUT" || !url.includes("/manifests/")) return "pass";
  pauseTime = Date.now();
  if (IS_CONTROL) cluster.stopNode(otherNode, "SIGKILL");
  else otherNode.process.kill("SIGSTOP");
  return 503;
};
const firstJob = await startPatch(true, 32);
const jobs = [await waitForJob(cluster, workerNode, firstJob.id)];
jobs.push(await waitForJob(cluster, workerNode, (await startPatch(false, 200)).id));
if (jobs.some((job) => job.state !== "succeeded")) throw new Error(jobs.map(formatJob).join("; "));
const initialCount = await countReadOnly();

const pauseMs = Date.now() - pauseTime;
if (!IS_CONTROL) otherNode.process.kill("SIGCONT");
await sleep(5000);
const finalCount = await countReadOnly();
reportVerdict(
  finalCount > 0,
  `both jobs succeeded, and ${initialCount} databases were read_only; after the fault of ${pauseMs} ms ended, ${finalCount} are`,
);
