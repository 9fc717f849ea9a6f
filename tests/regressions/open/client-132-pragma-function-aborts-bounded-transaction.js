// With a staleness header, a write from a pragma_ function loses the open transaction although it uses only a
// temporary table. CONTROL=1 writes a constant.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
await cluster.requireSql(node, "db", ["CREATE TABLE item(a)", "CREATE TABLE event(a)"]);
const headers = { "wakedb-max-staleness-ms": "100" };
const setup = ["CREATE TEMP TABLE staged(a)", "BEGIN", "SELECT * FROM item"];
const sql = IS_CONTROL
  ? "INSERT INTO staged VALUES ('a')"
  : "INSERT INTO staged SELECT name FROM pragma_table_info('staged', 'temp')";
const { baton } = await cluster.requireSql(node, "db", setup, { keepOpen: true, headers });
await cluster.requireSql(node, "db", "INSERT INTO event VALUES (1)");
await sleep(300);
const { status } = await cluster.runSql(node, "db", [sql, "COMMIT"], { baton, headers });
reportVerdict(status !== 200, `the write got ${status}`);
