// A substitute reads its databases from the lost region's bucket. When the store answers 500 ms later, without any saturation,
// it paces those reads to 128 KiB/s, and they fail. CONTROL=1 omits the delay.
import { IS_CONTROL, reportVerdict, sleep, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const ROW_COUNT = 40000;
const READ_COUNT = 300;
let delayMs = 0;
const intercept = async () => (await sleep(delayMs), "pass");
const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const substitute = await cluster.addNode("us-1", "us", { intercept });
const owner = await cluster.addNode("eu-1", "eu");
await waitUntil(async () => (await cluster.readFormatLevel(owner)) >= 4, 30000, "format level 4");
await cluster.requireAdmin(owner, "PUT", "/databases/shop", { primary_region: "eu" });
await cluster.requireSql(owner, "shop", [
  "CREATE TABLE item (id INTEGER PRIMARY KEY, body)",
  `INSERT INTO item SELECT value, randomblob(1000) FROM generate_series(1, ${ROW_COUNT})`,
]);
await cluster.requireAdmin(owner, "POST", "/databases/shop/sleep", { drop_cache: true });
await cluster.stopNode(owner, "SIGKILL");
await waitUntil(
  async () => (await cluster.runSql(substitute, "shop", "SELECT 1")).status === 200,
  90000,
  "us-1 substitutes for eu",
);

if (!IS_CONTROL) delayMs = 500;
await sleep(6000);
const reads = [];
for (let index = 0; index < READ_COUNT; ++index, await sleep(50)) {
  const sql = `SELECT length(body) FROM item WHERE id = ${1 + ((index * 7919) % ROW_COUNT)}`;
  reads.push(cluster.runSql(substitute, "shop", sql, { timeoutMs: 90000 }));
}
const failures = (await Promise.all(reads)).filter(
  ({ status, errors }) => status !== 200 || errors[0],
);
reportVerdict(
  failures.length > 0,
  `${failures.length} of ${READ_COUNT} lookups at 20 a second failed ${failures[0]?.text ?? ""}`,
);
