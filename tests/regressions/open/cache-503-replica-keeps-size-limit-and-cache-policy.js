// A replica is not restarted after a change of max_size_bytes or cache_policy.
// CONTROL=1 changes a label in the same PATCH, which does restart it.
import { addCachingNode, createDatabase, MIB, readCachedBytes } from "../support/cache_support.js";
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const primary = await addCachingNode(cluster, "us-1", "us");
const replica = await addCachingNode(cluster, "eu-1", "eu");
const patchDatabase = (name, settings) =>
  cluster.requireAdmin(primary, "PATCH", `/databases/${name}`, {
    ...settings,
    ...(IS_CONTROL && { labels: { plan: "pro" } }),
  });
async function readOnReplica(name, durationMs) {
  for (const deadline = Date.now() + durationMs; Date.now() < deadline; await sleep(200)) {
    await cluster.requireSql(replica, name, "SELECT count(*), max(length(body)) FROM items", {
      headers: { "wakedb-max-staleness-ms": "5000" },
    });
  }
}

// Part 1, without a fault: raise the size limit of a nearly full database.
await createDatabase(cluster, primary, "full", 1000, {
  max_size_bytes: 1100000,
  transaction_mode: "concurrent",
});
await readOnReplica("full", 1000);
await patchDatabase("full", { max_size_bytes: 100 * MIB });
await readOnReplica("full", 12000);
const TRANSACTION_COUNT = 10;
let fullCount = 0;
for (let index = 0; index < TRANSACTION_COUNT; index++) {
  const insert = "INSERT INTO items(body) VALUES(zeroblob(200000))";
  const { baton, errors } = await cluster.runSql(replica, "full", ["BEGIN", insert], {
    keepOpen: true,
  });
  if (errors[1]?.code === "SQLITE_FULL" && fullCount++ === 0) console.log(errors[1].message);
  await cluster.runSql(replica, "full", errors[1] ? "ROLLBACK" : "COMMIT", { baton });
  await readOnReplica("full", 400);
}

// Part 2: the replica's node is paused while cache_policy becomes "never". Rows are inserted 12 s after it has resumed.
const { id } = await createDatabase(cluster, primary, "private", 1000);
await readOnReplica("private", 3000);
replica.process.kill("SIGSTOP");
await sleep(5000);
await patchDatabase("private", { cache_policy: "never" });
replica.process.kill("SIGCONT");
await readOnReplica("private", 12000);
const initialBytes = readCachedBytes(replica, id);
await cluster.requireSql(
  primary,
  "private",
  "INSERT INTO items(body) SELECT randomblob(1000) FROM generate_series(1, 12000)",
);
await readOnReplica("private", 8000);
const addedBytes = Math.max(readCachedBytes(replica, id) - initialBytes, 0);

reportVerdict(
  fullCount > 0 || addedBytes > 0,
  `${fullCount} of ${TRANSACTION_COUNT} inserts got SQLITE_FULL over 12 s after the limit was raised, and ` +
    `the disk cache of a "never" database grew by ${addedBytes} bytes`,
);
