// After the upgrade, a client opens a write transaction and awaits a cursor of a second stream. The cursor uses no
// index, but waits for the write lock until the transaction expires. CONTROL=1 rebuilds the index first.
// Bug id: sql-62.
import { IS_CONTROL, reportVerdict, sendRequest } from "../support/harness.js";
import { loadFixture } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
await loadFixture(cluster, "read-ignores-open-write-transaction", async (node) => {
  await cluster.requireAdmin(node, "PUT", "/databases/db", {});
  await cluster.requireSql(node, "db", [
    "CREATE TABLE person(email TEXT COLLATE NOCASE UNIQUE)",
    "CREATE TABLE photo AS SELECT zeroblob(70000) AS content",
  ]);
});
const node = await cluster.addNode("a", "us");
if (IS_CONTROL) await cluster.requireSql(node, "db", ["BEGIN IMMEDIATE", "COMMIT"]);
const { baton } = await cluster.requireSql(node, "db", ["BEGIN", "INSERT INTO photo VALUES (1)"], {
  keepOpen: true,
});
const startTime = Date.now();
const steps = ["SELECT * FROM photo", "SELECT 1"].map((sql) => ({ stmt: { sql } }));
await sendRequest(`${node.url}/db/db/v3/cursor`, { body: { baton: null, batch: { steps } } });
const durationMs = Date.now() - startTime;
const { status, json } = await cluster.runSql(node, "db", "COMMIT", { baton });
reportVerdict(status !== 200, `cursor: ${durationMs} ms; COMMIT: ${json?.code ?? status}`);
