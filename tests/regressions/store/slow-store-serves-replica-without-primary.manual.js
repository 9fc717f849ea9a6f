// A replica whose primary is paused proves its freshness from the log in the store. When the store answers 300 ms later, it paces
// those GETs so that no sweep ever finishes, and every bounded read gets 503. CONTROL=1 omits the delay.
import { IS_CONTROL, reportVerdict, sleep, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const READ_COUNT = 40;
let delayMs = 0;
const intercept = async () => (await sleep(delayMs), "pass");
const cluster = await ManualCluster.start({
  regions: ["us", "eu"],
  // As for a region that is only cut off.
  settings: { region_failover_timeout: "0s" },
});
const replica = await cluster.addNode("us-1", "us", { intercept });
const owner = await cluster.addNode("eu-1", "eu");
await cluster.requireAdmin(owner, "PUT", "/databases/shop", { primary_region: "eu" });
await cluster.requireSql(owner, "shop", ["CREATE TABLE item (id)", "INSERT INTO item VALUES (1)"]);
const readItem = () =>
  cluster.runSql(replica, "shop", "/*+ max_staleness_ms=10000 */ SELECT id FROM item");
await waitUntil(
  async () => (await readItem()).headers.get("wakedb-served-by")?.includes("role=replica"),
  30000,
  "us-1 has a replica",
);

if (!IS_CONTROL) delayMs = 300;
await sleep(5000);
owner.process.kill("SIGSTOP");
const reads = [];
for (let index = 0; index < READ_COUNT; ++index, await sleep(700)) reads.push(readItem());
const failures = (await Promise.all(reads)).filter(({ status }) => status !== 200);
reportVerdict(
  failures.length > 0,
  `${failures.length} of ${READ_COUNT} reads with a bound of 10 s failed ${failures[0]?.text ?? ""}`,
);
