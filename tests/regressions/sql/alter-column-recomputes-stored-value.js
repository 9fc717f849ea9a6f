// ALTER COLUMN gives a STORED column an expression without inputs, but existing rows keep the old value.
// CONTROL=1 adds an input to the expression.
// Bug id: sql-102.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
const { rows } = await cluster.requireSql(node, "db", [
  "CREATE TABLE item (price INTEGER, fee INTEGER AS (price / 10) STORED)",
  "INSERT INTO item VALUES (100)",
  `ALTER TABLE item ALTER COLUMN fee TO fee INTEGER AS (${IS_CONTROL ? "price * 0" : "0"}) STORED`,
  "UPDATE item SET price = 200",
  "INSERT INTO item VALUES (200)",
  "SELECT fee FROM item",
]);
reportVerdict(String(rows[5]) !== "0,0", `fees: ${rows[5]}; expected 0,0`);
