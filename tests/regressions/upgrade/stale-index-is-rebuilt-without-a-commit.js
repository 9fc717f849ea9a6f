// No client commits after the upgrade. One database gets only a read, and
// one only a write that is rolled back. Both must get their index back.
// Bug id: sql-17.
import { reportVerdict, waitUntil } from "../support/harness.js";
import { loadFixture } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";

const QUERY = "SELECT count(*) FROM item WHERE round(price) = 2";
const cluster = await ManualCluster.start();
await loadFixture(cluster, "stale-index-is-rebuilt-without-a-commit", async (node) => {
  for (const name of ["read", "rollback"]) {
    await cluster.requireAdmin(node, "PUT", `/databases/${name}`, {});
    await cluster.requireSql(node, name, [
      "CREATE TABLE item(price REAL)",
      "CREATE INDEX rounded_price ON item(round(price))",
      "INSERT INTO item VALUES (1.9), (3)",
    ]);
  }
});
const primary = await cluster.addNode("a", "us");

const count = (await cluster.requireSql(primary, "read", QUERY)).rows[0][0][0];
await cluster.requireSql(primary, "rollback", ["BEGIN", "INSERT INTO item VALUES (2)", "ROLLBACK"]);

const usesIndex = async (name) =>
  (await cluster.runSql(primary, name, `EXPLAIN QUERY PLAN ${QUERY}`)).text.includes("SEARCH");
const isRebuilt = await waitUntil(
  async () => (await usesIndex("read")) && (await usesIndex("rollback")),
  60000,
  "both indexes are rebuilt",
).then(
  () => true,
  () => false,
);
reportVerdict(count !== "1" || !isRebuilt, `${count} of 1 rows match; rebuilt: ${isRebuilt}`);
