// A purge job erases a database that lost the selector's label before the job reached it.
// CONTROL=1 removes the label before the job starts.
import { formatJob, makeNames, waitForMembership } from "../support/fleet_support.js";
import { IS_CONTROL, reportVerdict, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ profile: "standard" });
const node = await cluster.addNode("us-1", "us");
await waitForMembership(cluster);
const names = makeNames("shop-", 20);
await Promise.all(
  names.map((name) =>
    cluster.requireAdmin(node, "PUT", `/databases/${name}`, { labels: { account: "closed" } }),
  ),
);
const lastName = names.at(-1);
await cluster.requireSql(node, lastName, "CREATE TABLE item (value)");
const reopenAccount = async () => {
  await cluster.requireAdmin(node, "PATCH", `/databases/${lastName}`, {
    labels: { account: "open" },
  });
  await cluster.requireSql(node, lastName, "INSERT INTO item VALUES (1)");
};

if (IS_CONTROL) await reopenAccount();
// With one database at a time, 20 stand for a fleet.
const { id } = await cluster.requireAdmin(node, "POST", "/jobs", {
  kind: "purge",
  selector: { labels: { account: "closed" } },
  concurrency: 1,
});
const readJob = () => cluster.requireAdmin(node, "GET", `/jobs/${id}`);
await waitUntil(
  async () => (await readJob()).phase !== "selecting",
  20000,
  `job ${id} has selected its databases`,
);
if (!IS_CONTROL) await reopenAccount();
const changeTime = Date.now();
await waitUntil(
  async () => (await readJob()).phase !== "running",
  110000,
  `job ${id} has made its first passes`,
);

const { status } = await cluster.runSql(node, lastName, "SELECT * FROM item");
const { databases } = await cluster.requireAdmin(node, "GET", "/deleted-databases");
reportVerdict(
  status === 404,
  `${Math.round((Date.now() - changeTime) / 1000)} s after it was labelled account=open and written, ${lastName} gets ${status}, ` +
    `and ${databases.length} databases are restorable; the job has ${formatJob(await readJob())}`,
);
