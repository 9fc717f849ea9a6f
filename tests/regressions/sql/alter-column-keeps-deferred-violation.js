// An ALTER COLUMN that converts a parent key cancels a pending violation of another deferred foreign key. CONTROL=1 keeps the type.
// Bug id: sql-149.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
await cluster.requireSql(node, "db", [
  "CREATE TABLE product(code INT UNIQUE)",
  "CREATE TABLE stock(code TEXT REFERENCES product(code) DEFERRABLE INITIALLY DEFERRED)",
  "CREATE TABLE customer(id INTEGER PRIMARY KEY)",
  "CREATE TABLE invoice(customer_id INT REFERENCES customer DEFERRABLE INITIALLY DEFERRED)",
  "INSERT INTO product VALUES (1)",
  "INSERT INTO stock VALUES ('1')",
]);
await cluster.runSql(node, "db", [
  "BEGIN",
  "INSERT INTO invoice VALUES (9)",
  `ALTER TABLE product ALTER COLUMN code TO code ${IS_CONTROL ? "INT" : "TEXT"} UNIQUE`,
  "COMMIT",
]);
const { rows } = await cluster.requireSql(node, "db", "PRAGMA foreign_key_check");
reportVerdict(rows[0].length > 0, `${rows[0].length} committed rows violate a foreign key`);
