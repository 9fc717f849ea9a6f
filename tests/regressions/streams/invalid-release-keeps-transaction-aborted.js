// A RELEASE with a syntax error ends an aborted transaction, so the next INSERT autocommits despite the
// ROLLBACK. CONTROL=1 sends a COMMIT with the same syntax error.
// Bug id: client-121.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
await cluster.requireSql(node, "db", "CREATE TABLE item(a NOT NULL)");
await cluster.runSql(node, "db", [
  "SAVEPOINT a",
  "INSERT OR ROLLBACK INTO item VALUES (NULL)",
  IS_CONTROL ? "COMMIT a b" : "RELEASE a b",
  "INSERT INTO item VALUES (1)",
  "ROLLBACK",
]);
const [rows] = (await cluster.requireSql(node, "db", "SELECT * FROM item")).rows;
reportVerdict(rows.length > 0, `${rows.length} rows after the ROLLBACK, expected 0`);
