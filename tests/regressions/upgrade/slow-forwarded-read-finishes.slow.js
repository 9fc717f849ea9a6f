// A replica forwards a read that needs a stale index, and cancels it at request_timeout although the primary is
// healthy. The replica lacks pages, so it cannot scan, and the client gets 503. CONTROL=1 uses a 0.3.0 replica.
// Bug id: sql-70.
import {
  IS_CONTROL,
  PREVIOUS_WAKEDB,
  reportVerdict,
  waitUntil,
  WAKEDB,
} from "../support/harness.js";
import { importWithStaleIndexes } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";

// Exceeds request_timeout (10 s). The query takes longer if the load rises after the calibration.
const QUERY_DURATION_MS = 20000;
const buildSeries = (rowCount) =>
  `WITH RECURSIVE s(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM s LIMIT ${rowCount})`;
const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const primary = await cluster.addNode("a", "us", { binary: PREVIOUS_WAKEDB });
await importWithStaleIndexes(cluster, primary, "db", [
  "CREATE TABLE person(email TEXT COLLATE NOCASE UNIQUE)",
  "INSERT INTO person VALUES ('a'), ('b')",
  `CREATE TABLE archive AS ${buildSeries(60000)} SELECT randomblob(1000) AS content FROM s`,
]);
const calibrationStartTime = Date.now();
await cluster.requireSql(primary, "db", `${buildSeries(5e6)} SELECT count(*) FROM s`);
const rowCount = Math.round((5e6 * QUERY_DURATION_MS) / (Date.now() - calibrationStartTime));
const replica = await cluster.addNode("b", "eu", {
  binary: IS_CONTROL ? PREVIOUS_WAKEDB : WAKEDB,
  settings: { read_statement_timeout: "3m" },
});
const options = { headers: { "wakedb-max-staleness-ms": "600000" }, timeoutMs: 200000 };
await waitUntil(
  async () =>
    (await cluster.runSql(replica, "db", "SELECT * FROM person NOT INDEXED", options)).headers
      .get("wakedb-served-by")
      ?.includes("role=replica"),
  30000,
  "the replica serves reads",
);
const startTime = Date.now();
const { status, text, rows } = await cluster.runSql(
  replica,
  "db",
  `${buildSeries(rowCount)} SELECT (SELECT rowid FROM person WHERE email = 'A'),
    (SELECT sum(length(content)) FROM archive), (SELECT count(*) FROM s)`,
  options,
);
reportVerdict(!rows[0], `${status} after ${Date.now() - startTime} ms: ${rows[0] ?? text}`);
