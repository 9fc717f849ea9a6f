// A comment's bound applies to a read that a 0.3.0 node forwards beside an unhinted one, and a 0.3.0 primary
// accepts the same request from this release. CONTROL=1 omits the unhinted read.
// Bug id: client-91.
import { IS_CONTROL, PREVIOUS_WAKEDB, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const READ = "SELECT count(*) FROM event";
const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const previous = await cluster.addNode("a", "us", { binary: PREVIOUS_WAKEDB });
const current = await cluster.addNode("b", "eu");
for (const [node, region] of [
  [previous, "us"],
  [current, "eu"],
]) {
  await cluster.requireAdmin(node, "PUT", `/databases/${region}`, { primary_region: region });
  await cluster.requireSql(node, region, "CREATE TABLE event(a)");
}

async function readOldSnapshot(node, database, boundMs) {
  const { baton } = await cluster.requireSql(node, database, ["BEGIN", READ], { keepOpen: true });
  await cluster.requireSql(node, database, "INSERT INTO event VALUES (1)");
  await sleep(50);
  const reads = [...(IS_CONTROL ? [] : [READ]), `/*+ max_staleness_ms=${boundMs} */ ${READ}`];
  const { status, text, errors } = await cluster.runSql(node, database, reads, { baton });
  if (status === 400 && text.includes("older than max_staleness_ms")) return "refused";
  return status === 200 && !errors.some(Boolean) ? "ok" : text;
}

const outcomes = [
  await readOldSnapshot(previous, "eu", 10),
  await readOldSnapshot(previous, "eu", 900000),
  await readOldSnapshot(current, "us", 900000),
];
reportVerdict(`${outcomes}` !== "refused,ok,ok", `outcomes: ${outcomes}`);
