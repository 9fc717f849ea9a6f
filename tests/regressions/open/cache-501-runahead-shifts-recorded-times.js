// Runahead's discarded clone reads the clock through the transaction's recorded inputs, so the re-execution at COMMIT
// gets other times than the first execution. CONTROL=1 sets runahead = false.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const TRANSACTION_COUNT = 10;
const NOW = "unixepoch('subsec')";
const cluster = await ManualCluster.start({
  regions: ["us", "eu"],
  profile: "standard",
  settings: { runahead: !IS_CONTROL },
});
const primary = await cluster.addNode("us-1", "us");
const replica = await cluster.addNode("eu-1", "eu");
await cluster.requireAdmin(primary, "PUT", "/databases/shop", {});
await cluster.requireSql(primary, "shop", [
  "CREATE TABLE orders(id INTEGER PRIMARY KEY, started_at, finished_at, body)",
  "INSERT INTO orders SELECT value, 0.5, 0.5, randomblob(500) FROM generate_series(1, 100000)",
]);
await cluster.requireAdmin(primary, "POST", "/databases/shop/sleep", { drop_cache: true });
await cluster.requireSql(primary, "shop", "UPDATE orders SET started_at = 1.5 WHERE id = 1");

// Part 1: the first execution misses a page. The database has one client, so no COMMIT may conflict.
let conflictCount = 0;
for (let index = 1; index <= TRANSACTION_COUNT; index++) {
  const id = index * 4000;
  const { baton } = await cluster.requireSql(
    primary,
    "shop",
    [
      "BEGIN CONCURRENT",
      `SELECT length(body) FROM orders WHERE id = ${id}`,
      `UPDATE orders SET started_at = ${NOW} WHERE id = ${id} RETURNING started_at`,
    ],
    { keepOpen: true },
  );
  const commit = await cluster.runSql(primary, "shop", "COMMIT", { baton });
  if (commit.errors[0]?.code === "SQLITE_BUSY_SNAPSHOT") conflictCount++;
}

// Part 2: the replica has the row's page, and the primary's re-execution misses it.
const headers = { "wakedb-max-staleness-ms": "5000" };
const ids = Array.from({ length: TRANSACTION_COUNT }, (_, index) => 54000 + index * 4000);
const buildRead = (id) => `SELECT length(body) FROM orders WHERE id = ${id}`;
const warmReplica = async () => {
  for (let attempt = 0; attempt < 10; attempt++, await sleep(200)) {
    for (const id of ids) await cluster.requireSql(replica, "shop", buildRead(id), { headers });
  }
};
await warmReplica();
// The restart only empties the primary's memory cache.
await cluster.stopNode(primary, "SIGKILL");
await cluster.startNode(primary);
await cluster.requireSql(primary, "shop", "UPDATE orders SET started_at = 2.5 WHERE id = 1");
await warmReplica();
let reversedCount = 0;
for (const id of ids) {
  const first = await cluster.requireSql(
    replica,
    "shop",
    ["BEGIN CONCURRENT", buildRead(id), `UPDATE orders SET started_at = ${NOW} WHERE id = ${id}`],
    { keepOpen: true },
  );
  await sleep(300);
  const second = await cluster.requireSql(
    replica,
    "shop",
    `UPDATE orders SET finished_at = ${NOW} WHERE id = ${id}`,
    { baton: first.baton, keepOpen: true },
  );
  await sleep(300);
  const commit = await cluster.runSql(replica, "shop", "COMMIT", { baton: second.baton });
  if (commit.status !== 200 || commit.errors[0]) continue;
  const { rows } = await cluster.requireSql(
    primary,
    "shop",
    `SELECT round(finished_at - started_at, 3) FROM orders WHERE id = ${id}`,
  );
  console.log(`order ${id}: committed finished_at - started_at = ${rows[0][0][0]} s`);
  if (Number(rows[0][0][0]) < 0) reversedCount++;
}
reportVerdict(
  conflictCount > 0 || reversedCount > 0,
  `${conflictCount} of ${TRANSACTION_COUNT} COMMITs conflicted without another writer, and ` +
    `${reversedCount} of ${TRANSACTION_COUNT} committed a started_at after their finished_at`,
);
