// ALTER COLUMN as the first write of a deferred transaction gets SQLITE_BUSY_SNAPSHOT after an
// unrelated commit. CONTROL=1 uses ADD COLUMN.
// Bug id: sql-75.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
await cluster.requireSql(node, "db", ["CREATE TABLE item(a)", "CREATE TABLE event(a)"]);
const { baton } = await cluster.requireSql(node, "db", ["BEGIN", "SELECT * FROM item"], {
  keepOpen: true,
});
await cluster.requireSql(node, "db", "INSERT INTO event VALUES (1)");
const sql = `ALTER TABLE item ${IS_CONTROL ? "ADD COLUMN b" : "ALTER COLUMN a TO a TEXT"}`;
const { status, errors } = await cluster.runSql(node, "db", [sql, "COMMIT"], { baton });
reportVerdict(status !== 200 || errors.some(Boolean), `${sql}: ${errors[0]?.code ?? status}`);
