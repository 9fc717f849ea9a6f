// The first write after an upgrade rebuilds all computed indexes within one statement's timeout.
// Bug id: ops-21.
import { reportVerdict } from "../support/harness.js";
import { importWithStaleIndexes } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await importWithStaleIndexes(cluster, node, "db", [
  "CREATE TABLE other(x)",
  "CREATE TABLE documents(body)",
  `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 100000)
   INSERT INTO documents SELECT json_object('a', random() % 1000, 'b', hex(zeroblob(40))) FROM n`,
  ...Array.from(
    { length: 24 },
    (_, index) => `CREATE INDEX i${index} ON documents(json_extract(body, '$.a') + ${index})`,
  ),
]);
await cluster.stopNode(node);
await cluster.startNode(Object.assign(node, { settings: { write_statement_timeout: "1s" } }));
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
