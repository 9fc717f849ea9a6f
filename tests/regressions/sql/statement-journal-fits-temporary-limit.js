// The new statement journal takes a migration past `max_temporary_bytes` plus twice the database size.
// The setting is scaled down with the database. CONTROL=1 omits the transaction.
// Bug id: sql-153.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ settings: { max_temporary_bytes: "16MiB" } });
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
await cluster.requireSql(node, "db", [
  "CREATE TABLE item(price, version, body)",
  "WITH RECURSIVE counter(n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM counter WHERE n < 15000) INSERT INTO item SELECT n, 2, zeroblob(3000) FROM counter",
]);
const updates = ["UPDATE item SET price = price + 1", "UPDATE item SET version = 3"];
const { errors } = await cluster.runSql(
  node,
  "db",
  IS_CONTROL
    ? updates
    : ["BEGIN", updates[0], "SAVEPOINT step", ...updates, "RELEASE step", "COMMIT"],
);
const { rows } = await cluster.requireSql(node, "db", "SELECT min(version) FROM item");
reportVerdict(String(rows[0]) !== "3", `error: ${errors.find(Boolean)?.message ?? "none"}`);
