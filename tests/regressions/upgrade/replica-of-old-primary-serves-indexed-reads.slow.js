// In a rolling upgrade, a replica is upgraded before its primary. On a valid database with stale indexes,
// a streaming cursor then times out and foreign_key_check fails, on every attempt. CONTROL=1 uses a 0.3.0 replica.
// Bug id: sql-54.
import {
  IS_CONTROL,
  PREVIOUS_WAKEDB,
  reportVerdict,
  sendRequest,
  waitUntil,
  WAKEDB,
} from "../support/harness.js";
import { importWithStaleIndexes } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const node = await cluster.addNode("a", "us", { binary: PREVIOUS_WAKEDB });
await importWithStaleIndexes(cluster, node, "db", [
  "CREATE TABLE person(email TEXT COLLATE NOCASE UNIQUE)",
  "WITH RECURSIVE s(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM s LIMIT 100000) INSERT INTO person SELECT 'User' || x FROM s",
  "CREATE TABLE invitation(email TEXT REFERENCES person(email))",
  "INSERT INTO invitation SELECT * FROM person ORDER BY rowid DESC LIMIT 10000",
]);
const replica = await cluster.addNode("b", "eu", {
  binary: IS_CONTROL ? PREVIOUS_WAKEDB : WAKEDB,
  settings: { read_statement_timeout: "2s" },
});
const headers = { "wakedb-max-staleness-ms": "60000" };
await waitUntil(
  async () =>
    (await cluster.runSql(replica, "db", "PRAGMA quick_check", { headers })).headers
      .get("wakedb-served-by")
      ?.includes("role=replica"),
  30000,
  "the replica serves reads",
);

const steps = [
  "SELECT * FROM invitation",
  "SELECT sum((SELECT rowid FROM person WHERE person.email = invitation.email)) FROM invitation",
].map((sql) => ({ stmt: { sql } }));
const cursorResults = [];
const checkResults = [];
for (let attempt = 0; attempt < 5; attempt++) {
  const { status, text } = await sendRequest(`${replica.url}/db/db/v3/cursor`, {
    headers,
    body: { baton: null, batch: { steps } },
  });
  cursorResults.push(/"code":"(\w+)"/.exec(text)?.[1] ?? status);
  const check = await cluster.runSql(replica, "db", "PRAGMA foreign_key_check", { headers });
  checkResults.push(check.errors[0]?.code ?? check.status);
}
// The throughput is reported, but is no part of the verdict.
let lookupCount = 0;
const deadline = Date.now() + 3000;
await Promise.all(
  Array.from({ length: 16 }, async () => {
    while (Date.now() < deadline) {
      const sql = "SELECT rowid FROM person WHERE email = 'user77'";
      if ((await cluster.runSql(replica, "db", sql, { headers })).rows[0]) lookupCount++;
    }
  }),
);
reportVerdict(
  cursorResults.at(-1) !== 200 || checkResults.at(-1) !== 200,
  `cursor: ${cursorResults}; foreign_key_check: ${checkResults}; ${lookupCount} lookups in 3 s`,
);
