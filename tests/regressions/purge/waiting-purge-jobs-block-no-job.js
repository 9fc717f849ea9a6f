// 64 purge jobs that only wait for their grace period make a node refuse every job. CONTROL=1 starts 63.
import { makeNames, waitForMembership } from "../support/fleet_support.js";
import { IS_CONTROL, reportVerdict, sendAdmin, sleep, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ usesAuthentication: true });
const node = await cluster.addNode("us-1", "us");
await waitForMembership(cluster);
await cluster.requireAdmin(node, "PUT", "/databases/other", {});

const headers = cluster.buildHeaders(cluster.signToken({ admin: { prefix: "tenant7-" } }));
for (const name of makeNames("tenant7-", IS_CONTROL ? 63 : 64)) {
  await cluster.requireAdmin(node, "PUT", `/databases/${name}`, {});
  const { status, text } = await sendAdmin(
    node,
    "POST",
    "/jobs",
    { kind: "purge", selector: { prefix: name } },
    { headers },
  );
  if (status !== 201 && status !== 429) throw new Error(`POST /jobs: ${status} ${text}`);
}
const areAllWaiting = async () =>
  (await cluster.requireAdmin(node, "GET", "/jobs?limit=1000")).jobs.every(
    (job) => !job.selector || job.phase === "waiting_for_purges",
  );
await waitUntil(areAllWaiting, 60000, "every purge job has made its first passes");

let response;
for (
  const deadline = Date.now() + 20000;
  response?.status !== 201 && Date.now() < deadline;
  await sleep(1000)
)
  response = await cluster.sendAdmin(node, "POST", "/jobs", {
    kind: "patch",
    selector: { prefix: "other" },
    settings: { read_only: true },
  });
reportVerdict(
  response.status !== 201,
  `the operator's job got ${response.status} ${response.json.message ?? ""}`,
);
