// A purge job selects and counts a database twice if it is deleted during the selection.
// CONTROL=1 finishes the deletions before the job.
import { formatJob, makeNames, waitForMembership } from "../support/fleet_support.js";
import { IS_CONTROL, reportVerdict, sleep, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ profile: "standard" });
const node = await cluster.addNode("us-1", "us");
await waitForMembership(cluster);
const names = makeNames("shop-", 100);
await Promise.all(names.map((name) => cluster.requireAdmin(node, "PUT", `/databases/${name}`, {})));

const deletions = Promise.all(
  names.map((name, index) =>
    sleep(20 * index).then(() => cluster.requireAdmin(node, "DELETE", `/databases/${name}`)),
  ),
);
await (IS_CONTROL ? deletions : sleep(500));
const { id } = await cluster.requireAdmin(node, "POST", "/jobs", {
  kind: "purge",
  selector: { prefix: "shop-" },
  dry_run: true,
});
let job;
await waitUntil(
  async () => (job = await cluster.requireAdmin(node, "GET", `/jobs/${id}`)).state !== "running",
  60000,
  `job ${id} ends`,
);
await deletions;
reportVerdict(
  job.total_count !== names.length,
  `for ${names.length} databases the job has ${formatJob(job)}, with ${new Set(job.databases).size} distinct names`,
);
