// A STORED column embeds another one's JSON. An UPDATE of only the outer column's input turns the object into a string.
// CONTROL=1 also assigns the inner column's input.
// Bug id: sql-107.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
const { rows } = await cluster.requireSql(node, "db", [
  `CREATE TABLE person (name TEXT, city TEXT, address TEXT AS (json_object('city', city)) STORED,
     document TEXT AS (json_object('name', name, 'address', address)) STORED)`,
  "INSERT INTO person VALUES ('a', 'Oslo'), ('b', 'Oslo')",
  `UPDATE person SET name = 'b'${IS_CONTROL ? ", city = city" : ""} WHERE name = 'a'`,
  "SELECT document FROM person",
]);
const [updated, inserted] = rows[3].flat();
reportVerdict(updated !== inserted, `updated: ${updated}; inserted: ${inserted}`);
