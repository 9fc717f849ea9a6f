// After an upgrade, a join on an index of lower() times out until the database is written.
// CONTROL=1 writes first.
// Bug id: sql-17.
import { IS_CONTROL, reportVerdict, runPipeline } from "../support/harness.js";
import { importWithStaleIndexes } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ settings: { memory_limit: "2GiB" } });
const node = await cluster.addNode("a", "us");
const sql =
  "SELECT count(*) FROM invitation JOIN person ON lower(person.email) = lower(invitation.email)";
await importWithStaleIndexes(cluster, node, "shop", [
  "CREATE TABLE person(email)",
  "CREATE INDEX person_email ON person(lower(email))",
  "WITH RECURSIVE s(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM s LIMIT 100000) INSERT INTO person SELECT 'User' || x FROM s",
  "CREATE TABLE invitation AS SELECT * FROM person LIMIT 20000",
]);
if (IS_CONTROL) await cluster.requireSql(node, "shop", ["BEGIN IMMEDIATE", "COMMIT"]);
const response = await runPipeline(node, "shop", sql, { timeoutMs: 15000 });
reportVerdict(
  response.rows[0]?.[0][0] !== "20000",
  `the join returned ${response.rows[0] ?? response.text}`,
);
