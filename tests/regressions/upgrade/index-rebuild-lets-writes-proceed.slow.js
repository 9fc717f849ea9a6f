// The first write after an upgrade rebuilds all computed indexes within one statement's timeout.
// CONTROL=1 restarts the previous release instead.
// Bug id: ops-21.
import { IS_CONTROL, PREVIOUS_WAKEDB, reportVerdict, WAKEDB } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us", { binary: PREVIOUS_WAKEDB });
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
await cluster.requireSql(node, "db", ["CREATE TABLE other(x)", "CREATE TABLE documents(body)"]);
for (let batch = 0; batch < 10; batch++)
  await cluster.requireSql(
    node,
    "db",
    `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 10000)
    INSERT INTO documents SELECT json_object('a', random() % 1000, 'b', hex(zeroblob(40))) FROM n`,
  );
for (let index = 0; index < 24; index++)
  await cluster.requireSql(
    node,
    "db",
    `CREATE INDEX i${index} ON documents(json_extract(body, '$.a') + ${index})`,
  );
await cluster.stopNode(node);
if (!IS_CONTROL) node.binary = WAKEDB;
node.settings = { write_statement_timeout: "1s" };
await cluster.startNode(node);
const statements = [
  "REINDEX i0",
  "BEGIN IMMEDIATE",
  ...Array(3).fill("INSERT INTO other VALUES (1)"),
];
let failureCount = 0;
for (const sql of statements) {
  const response = await cluster.runSql(node, "db", sql);
  console.log(sql, response.status, response.text.slice(0, 280));
  if (response.status !== 200 || response.errors[0]) failureCount++;
}
reportVerdict(
  failureCount === statements.length,
  `${failureCount} of ${statements.length} writes failed`,
);
