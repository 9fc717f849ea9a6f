// max_requests_per_second refuses the COMMIT of a concurrent transaction that ran on a replica, and rolls it back.
// CONTROL=1 runs the transactions in the primary's region.
import { waitForMembership } from "../support/fleet_support.js";
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const usNode = await cluster.addNode("us-1", "us");
const euNode = await cluster.addNode("eu-1", "eu");
await waitForMembership(cluster);
await cluster.requireAdmin(usNode, "PUT", "/databases/shop", {
  transaction_mode: "concurrent",
  max_requests_per_second: 5,
});
await cluster.requireSql(usNode, "shop", "CREATE TABLE item (value)");
const node = IS_CONTROL ? usNode : euNode;

const outcomes = [];
for (let round = 0; round < 8; round++) {
  await sleep(1200);
  const opened = await cluster.requireSql(node, "shop", ["BEGIN", "INSERT INTO item VALUES (1)"], {
    keepOpen: true,
  });
  // Another client uses up the primary's rate.
  await Promise.all(Array.from({ length: 12 }, () => cluster.runSql(usNode, "shop", "SELECT 1")));
  const commit = await cluster.runSql(node, "shop", "COMMIT", { baton: opened.baton });
  outcomes.push(
    commit.status === 200
      ? (commit.errors[0]?.message ?? "committed")
      : `${commit.status} ${commit.json?.message}`,
  );
}
await sleep(1200);
const [[[rowCount]]] = (await cluster.requireSql(usNode, "shop", "SELECT count(*) FROM item")).rows;
const refusals = outcomes.filter((outcome) => outcome.includes("max_requests_per_second"));
reportVerdict(
  refusals.length > 0,
  `${refusals.length} of 8 COMMITs were refused (${refusals[0]}); ${rowCount} rows are stored`,
);
