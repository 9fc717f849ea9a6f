// In a database that 0.1.0 created and 0.2.0 wrote to, the first query after the upgrade must use an
// index on lower() of text. It waits for exactly one commit, which records the index's check.
// Bug id: sql-17.
import { FIRST_WAKEDB, PREVIOUS_WAKEDB, reportVerdict, WAKEDB } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const QUERY = "SELECT * FROM person WHERE lower(email) = 'a'";
const WRITES = [
  "INSERT INTO person VALUES (hex(randomblob(8)))",
  "BEGIN",
  "DELETE FROM person",
  "ROLLBACK",
  "BEGIN IMMEDIATE",
  "COMMIT",
  "VACUUM",
  "INSERT INTO person VALUES (hex(randomblob(10000000)))",
  "DELETE FROM person WHERE length(email) > 100",
];
const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us", { binary: FIRST_WAKEDB });
await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
await cluster.requireSql(node, "shop", [
  "CREATE TABLE person(email TEXT)",
  "CREATE INDEX person_email ON person(lower(email))",
]);
let initialToken;
for (const binary of [PREVIOUS_WAKEDB, WAKEDB]) {
  initialToken = (await cluster.requireSql(node, "shop", WRITES)).token;
  await cluster.stopNode(node);
  await cluster.startNode(Object.assign(node, { binary }));
}
// A read's token names the commit that it saw, and ends with that commit's number.
const countCommits = ({ token }) =>
  parseInt(token.slice(-16), 16) - parseInt(initialToken.slice(-16), 16);
const firstCount = countCommits(await cluster.requireSql(node, "shop", QUERY));
const second = await cluster.requireSql(node, "shop", [QUERY, `EXPLAIN QUERY PLAN ${QUERY}`]);
const plan = second.rows[1][0].at(-1);
reportVerdict(
  !plan.includes("person_email") || firstCount !== 1 || countCommits(second) !== 1,
  `plan: ${plan}; commits after each request: ${firstCount}, ${countCommits(second)}; expected 1, 1`,
);
