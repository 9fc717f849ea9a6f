// A temporary write that uses json_each() and a view of the main database without tables ignores its staleness
// bound, and copies the rows of a replaced view. CONTROL=1 defines the view with VALUES.
// Bug id: client-130.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
const makeView = (rate) =>
  `CREATE VIEW rate(a) AS ${IS_CONTROL ? `VALUES (${rate})` : `SELECT value FROM json_each('[${rate}]')`}`;
await cluster.requireSql(node, "db", ["CREATE TABLE item(a)", makeView(1)]);
const setup = ["CREATE TEMP TABLE staged(a)", "BEGIN", "SELECT * FROM item"];
const { baton } = await cluster.requireSql(node, "db", setup, { keepOpen: true });
await cluster.requireSql(node, "db", ["DROP VIEW rate", makeView(2)]);
await sleep(300);
const statements = [
  "/*+ max_staleness_ms=100 */ INSERT INTO staged SELECT a FROM rate RETURNING a",
  "COMMIT",
];
const { status, rows } = await cluster.runSql(node, "db", statements, { baton });
reportVerdict(String(rows[0]) === "1", `status ${status}, rate ${rows[0]}, expected 400 or rate 2`);
