// A migration that runs for over 5 minutes on another node than the job's is reported as failed, and then commits.
// It takes 6 minutes and one core. CONTROL=1 starts the job on the database's own node.
import { formatJob, waitForJob, waitForMembership } from "../support/fleet_support.js";
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const DURATION_S = 320;
const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const usNode = await cluster.addNode("us-1", "us");
const euNode = await cluster.addNode("eu-1", "eu");
await waitForMembership(cluster);
await cluster.requireAdmin(euNode, "PUT", "/databases/shop", {});

// It stands for CREATE INDEX on a large table: each statement computes for seconds, unless `endTime` has passed.
const endTime = Math.floor(Date.now() / 1000) + DURATION_S;
const slowStatement = `INSERT INTO progress SELECT sum(value) FROM generate_series(1, iif(unixepoch() < ${endTime}, 50000000, 1));\n`;
const { id } = await cluster.requireAdmin(IS_CONTROL ? euNode : usNode, "POST", "/jobs", {
  kind: "migrate",
  selector: { prefix: "shop" },
  migration: { name: "slow", sql: `CREATE TABLE progress (value);\n${slowStatement.repeat(1000)}` },
});
const job = await waitForJob(cluster, usNode, id, (DURATION_S + 120) * 1000);
const isApplied = async () =>
  (await cluster.runSql(euNode, "shop", "SELECT * FROM wakedb_migrations")).rows[0]?.length === 1;
const wasAppliedAtEnd = await isApplied();
while (Date.now() / 1000 < endTime + 30 && !(await isApplied())) await sleep(1000);
reportVerdict(
  job.state !== "succeeded",
  `the job has ${formatJob(job)}; applied at its end: ${wasAppliedAtEnd}; applied later: ${await isApplied()}`,
);
