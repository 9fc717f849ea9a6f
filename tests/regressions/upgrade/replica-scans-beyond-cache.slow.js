// The primary has lost the store, and the table exceeds the cache of the replica. No scan of cached pages
// can finish, so the replica waits for the primary although its own store works. CONTROL=1 omits the store fault.
// Bug id: sql-112.
import { IS_CONTROL, PREVIOUS_WAKEDB, reportVerdict, waitUntil } from "../support/harness.js";
import { importWithStaleIndexes } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const creator = await cluster.addNode("a", "us", { binary: PREVIOUS_WAKEDB });
await importWithStaleIndexes(cluster, creator, "db", [
  "CREATE TABLE person(email TEXT COLLATE NOCASE UNIQUE, photo)",
  ...Array.from({ length: 10 }, (_, index) =>
    "WITH RECURSIVE s(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM s LIMIT 30000) INSERT INTO person SELECT 'user' || x, randomblob(1000) FROM s".replace(
      "user",
      `user${index}-`,
    ),
  ),
]);
await cluster.stopNode(creator);
const primary = await cluster.addNode("c", "us", {
  binary: PREVIOUS_WAKEDB,
  usesProxy: true,
  settings: { read_statement_timeout: "10m" },
});
// A write would rebuild the index.
await cluster.requireSql(primary, "db", "PRAGMA user_version");
const replica = await cluster.addNode("b", "eu", { settings: { memory_limit: "256MiB" } });
const options = { headers: { "wakedb-max-staleness-ms": "600000" }, timeoutMs: 120000 };
await waitUntil(
  async () =>
    (await cluster.runSql(replica, "db", "SELECT count(*) FROM sqlite_schema", options)).headers
      .get("wakedb-served-by")
      ?.includes("role=replica"),
  30000,
  "the replica serves reads",
);
if (!IS_CONTROL) primary.proxy.intercept = () => 503;
const startTime = Date.now();
const { status, text, rows } = await cluster.runSql(
  replica,
  "db",
  "SELECT sum(length(photo)) FROM person WHERE email > 'USER'",
  options,
);
reportVerdict(
  String(rows[0]) !== "300000000",
  `${status} after ${Date.now() - startTime} ms: ${rows[0] ?? text}`,
);
