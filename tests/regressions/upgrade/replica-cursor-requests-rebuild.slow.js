// A cursor that has streamed 64 KiB is not forwarded, so a replica never requests the rebuild of a stale
// index that the cursor needs. It times out on every attempt. CONTROL=1 makes the first result small.
// Bug id: sql-33.
import { IS_CONTROL, reportVerdict, sendRequest, sleep, waitUntil } from "../support/harness.js";
import { importWithStaleIndexes } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const node = await cluster.addNode("a", "us");
await importWithStaleIndexes(cluster, node, "db", [
  "CREATE TABLE person(email)",
  "CREATE INDEX person_email ON person(lower(email))",
  "WITH RECURSIVE s(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM s LIMIT 50000) INSERT INTO person SELECT 'User' || x FROM s",
  "CREATE TABLE invitation AS SELECT * FROM person LIMIT 10000",
]);
const replica = await cluster.addNode("b", "eu", { settings: { read_statement_timeout: "2s" } });
const headers = { "wakedb-max-staleness-ms": "60000" };
const scanSql = "SELECT (SELECT max(email) FROM person), (SELECT max(email) FROM invitation)";
await waitUntil(
  async () =>
    (await cluster.runSql(replica, "db", scanSql, { headers })).headers
      .get("wakedb-served-by")
      ?.includes("role=replica"),
  30000,
  "the replica serves reads",
);

const steps = [
  `SELECT * FROM invitation LIMIT ${IS_CONTROL ? 10 : 10000}`,
  "SELECT count(*) FROM invitation JOIN person ON lower(person.email) = lower(invitation.email)",
].map((sql) => ({ stmt: { sql } }));
const results = [];
for (let attempt = 0; attempt < 10 && results.at(-1) !== "ok"; attempt++) {
  const { status, text } = await sendRequest(`${replica.url}/db/db/v3/cursor`, {
    headers,
    body: { baton: null, batch: { steps } },
  });
  results.push(/"code":"(\w+)"/.exec(text)?.[1] ?? (status === 200 ? "ok" : status));
  await sleep(200);
}
reportVerdict(results.at(-1) !== "ok", `results of the cursor: ${results}`);
