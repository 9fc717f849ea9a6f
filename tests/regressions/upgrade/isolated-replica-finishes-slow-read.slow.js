// A replica that cannot reach the store cancels a forwarded read at request_timeout although the primary is healthy,
// and answers 503 after read_statement_timeout. CONTROL=1 omits the store fault.
// Bug id: sql-74.
import { IS_CONTROL, PREVIOUS_WAKEDB, reportVerdict, waitUntil } from "../support/harness.js";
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
const replica = await cluster.addNode("b", "eu", { usesProxy: true });
const options = { headers: { "wakedb-max-staleness-ms": "600000" }, timeoutMs: 200000 };
await waitUntil(
  async () =>
    (await cluster.runSql(replica, "db", "SELECT * FROM person NOT INDEXED", options)).headers
      .get("wakedb-served-by")
      ?.includes("role=replica"),
  30000,
  "the replica serves reads",
);
if (!IS_CONTROL) replica.proxy.intercept = () => "reset";
const startTime = Date.now();
const { status, text, rows } = await cluster.runSql(
  replica,
  "db",
  `${buildSeries(rowCount)} SELECT (SELECT rowid FROM person WHERE email = 'A'),
    (SELECT sum(length(content)) FROM archive), (SELECT count(*) FROM s)`,
  options,
);
reportVerdict(!rows[0], `${status} after ${Date.now() - startTime} ms: ${rows[0] ?? text}`);
