// A replica scans instead of using a stale index, and never asks the primary to rebuild it. A join that
// only the replica receives times out on every attempt. CONTROL=1 sends it to the primary once.
// Bug id: sql-30.
import { IS_CONTROL, reportVerdict, sleep, waitUntil } from "../support/harness.js";
import { importWithStaleIndexes } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({
  regions: ["us", "eu"],
});
const primary = await cluster.addNode("a", "us");
const joinSql =
  "SELECT count(*) FROM invitation JOIN person ON lower(person.email) = lower(invitation.email)";
await importWithStaleIndexes(cluster, primary, "db", [
  "CREATE TABLE person(email)",
  "CREATE INDEX person_email ON person(lower(email))",
  "WITH RECURSIVE s(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM s LIMIT 50000) INSERT INTO person SELECT 'User' || x FROM s",
  "CREATE TABLE invitation AS SELECT * FROM person LIMIT 10000",
]);
const replica = await cluster.addNode("b", "eu", { settings: { read_statement_timeout: "2s" } });
if (IS_CONTROL) await cluster.requireSql(primary, "db", joinSql);
const readFromReplica = (sql) =>
  cluster.runSql(replica, "db", sql, { headers: { "wakedb-max-staleness-ms": "60000" } });
const scanSql = "SELECT (SELECT max(email) FROM person), (SELECT max(email) FROM invitation)";
await waitUntil(
  async () =>
    (await readFromReplica(scanSql)).headers.get("wakedb-served-by")?.includes("role=replica"),
  30000,
  "the replica serves reads",
);

const results = [];
// The replica may lag behind the rebuild, so its first attempts can time out.
let isServed = false;
for (let attempt = 0; attempt < 45 && !isServed; attempt++) {
  const { status, errors, rows, headers } = await readFromReplica(joinSql);
  results.push(errors[0]?.code ?? rows[0]?.[0][0] ?? status);
  isServed = results.at(-1) === "10000" && headers.get("wakedb-served-by").includes("role=replica");
  if (!isServed) await sleep(200);
}
reportVerdict(!isServed, `results of the join: ${results}`);
