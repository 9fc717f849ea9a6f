// 0.2.0 builds a partial index with a LIKE that matches no BLOB. After the upgrade, queries must be
// right before and after the write that rebuilds it.
// Bug id: user-03.
import { reportVerdict } from "../support/harness.js";
import { loadFixture } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";

const QUERY = "SELECT count(*) FROM event INDEXED BY invoices WHERE payload LIKE '%invoice%'";
const cluster = await ManualCluster.start();
await loadFixture(cluster, "like-index-finds-blobs", async (node) => {
  await cluster.requireAdmin(node, "PUT", "/databases/events", {});
  await cluster.requireSql(node, "events", [
    "CREATE TABLE event (id, payload)",
    "CREATE INDEX invoices ON event (id) WHERE payload LIKE '%invoice%'",
    "INSERT INTO event VALUES (1, CAST('an invoice' AS BLOB)), (2, 'invoice')",
  ]);
});
const node = await cluster.addNode("a", "us");

const queryValue = async (sql) => (await cluster.requireSql(node, "events", sql)).rows[0][0].at(-1);
const countBefore = await queryValue(QUERY);
await cluster.requireSql(node, "events", "INSERT INTO event VALUES (3, 'invoice')");
const countAfter = await queryValue(QUERY);
const plan = await queryValue(`EXPLAIN QUERY PLAN ${QUERY}`);
reportVerdict(
  countBefore !== "2" || countAfter !== "3" || !plan.includes("invoices"),
  `${countBefore} of 2 rows match before the write, and ${countAfter} of 3 after it, by ${plan}`,
);
