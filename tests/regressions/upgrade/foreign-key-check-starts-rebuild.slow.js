// After the upgrade, foreign_key_check indexes the parent once per foreign key and starts no rebuild, so each
// attempt exceeds read_statement_timeout. All settings are defaults. CONTROL=1 rebuilds the index first.
// Bug id: sql-111.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { importWithStaleIndexes } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await importWithStaleIndexes(cluster, node, "db", [
  "CREATE TABLE person(email TEXT COLLATE NOCASE)",
  "WITH RECURSIVE s(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM s LIMIT 1000000) INSERT INTO person SELECT hex(randomblob(8)) || '@example.com' FROM s",
  "CREATE UNIQUE INDEX by_email ON person(email)",
  ...Array.from({ length: 30 }, (_, index) => [
    `CREATE TABLE child${index}(email REFERENCES person(email))`,
    `INSERT INTO child${index} SELECT email FROM person LIMIT 10`,
  ]).flat(),
]);
if (IS_CONTROL) await cluster.requireSql(node, "db", ["BEGIN IMMEDIATE", "COMMIT"]);
const outcomes = [];
for (let attempt = 0; attempt < 2; ++attempt) {
  const startTime = Date.now();
  const { status, errors, text } = await cluster.runSql(node, "db", "PRAGMA foreign_key_check", {
    timeoutMs: 100000,
  });
  const outcome = status === 200 ? (errors[0]?.message ?? "ok") : `${status} ${text}`;
  outcomes.push(`${outcome} after ${Date.now() - startTime} ms`);
}
reportVerdict(!outcomes[1].startsWith("ok"), outcomes.join("; "));
