// PRAGMA defer_foreign_keys before BEGIN IMMEDIATE is cleared when the pooled connection has not seen the latest commit.
// CONTROL=1 omits the sleep, so the request reuses the connection that made the latest commit.
// Bug id: sql-04.
import { IS_CONTROL, reportVerdict, sendAdmin, startCluster } from "../support/harness.js";
import {
  createDatabase,
  describeResult,
  runRequests,
  runWithoutErrors,
} from "../support/sql_requests.js";

const [node] = (await startCluster()).nodes;
await createDatabase(node, "orders");
await runWithoutErrors(node, "orders", [
  "CREATE TABLE orders(id INTEGER PRIMARY KEY)",
  "CREATE TABLE items(order_id REFERENCES orders)",
]);
if (!IS_CONTROL) await sendAdmin(node, "POST", "/databases/orders/sleep", {});

const { errors } = await runRequests(node, "orders", [
  "PRAGMA defer_foreign_keys = ON",
  "BEGIN IMMEDIATE",
  "INSERT INTO items VALUES (1)",
  "INSERT INTO orders VALUES (1)",
  "COMMIT",
]);
const itemCount = await describeResult(node, "orders", "SELECT count(*) FROM items");
reportVerdict(
  errors.some(Boolean) || itemCount !== '[["1"]]',
  `errors: ${JSON.stringify(errors.filter(Boolean))}; item count: ${itemCount}`,
);
