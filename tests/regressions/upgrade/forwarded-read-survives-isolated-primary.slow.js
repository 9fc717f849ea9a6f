// An upgraded replica has every page, and its primary has lost the store. Each indexed read waits for the
// primary's page miss to fail before the replica scans. CONTROL=1 uses a 0.3.0 replica.
// Bug id: sql-63.
import {
  IS_CONTROL,
  PREVIOUS_WAKEDB,
  reportVerdict,
  sleep,
  waitUntil,
  WAKEDB,
} from "../support/harness.js";
import { importWithStaleIndexes } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const creator = await cluster.addNode("a", "us", { binary: PREVIOUS_WAKEDB });
await importWithStaleIndexes(cluster, creator, "db", [
  "CREATE TABLE person(email TEXT COLLATE NOCASE UNIQUE, photo)",
  "WITH RECURSIVE s(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM s LIMIT 30000) INSERT INTO person SELECT 'user' || x, randomblob(1000) FROM s",
]);
const replica = await cluster.addNode("b", "eu", { binary: IS_CONTROL ? PREVIOUS_WAKEDB : WAKEDB });
const options = { headers: { "wakedb-max-staleness-ms": "600000" }, timeoutMs: 35000 };
const waitForReplica = () =>
  waitUntil(
    async () =>
      (await cluster.runSql(replica, "db", "PRAGMA quick_check", options)).headers
        .get("wakedb-served-by")
        ?.includes("role=replica"),
    30000,
    "the replica serves reads",
  );
await waitForReplica();
await cluster.stopNode(creator);
const primary = await cluster.addNode("c", "us", { binary: PREVIOUS_WAKEDB, usesProxy: true });
// A write would rebuild the index.
await cluster.requireSql(primary, "db", "PRAGMA user_version");
for (let second = 0; second < 5; second++) await Promise.all([waitForReplica(), sleep(1000)]);
primary.proxy.intercept = () => 503;
const results = [];
for (const id of [7000, 15000, 23000]) {
  const startTime = Date.now();
  const { status, errors } = await cluster.runSql(
    replica,
    "db",
    `SELECT length(photo) FROM person WHERE email = 'user${id}'`,
    options,
  );
  results.push({ status: errors[0]?.code ?? status, durationMs: Date.now() - startTime });
}
// One read may wait: the first one whose pages the primary has not cached.
reportVerdict(
  results.some(({ status }) => status !== 200) ||
    results.filter(({ durationMs }) => durationMs > 3000).length > 1,
  JSON.stringify(results),
);
