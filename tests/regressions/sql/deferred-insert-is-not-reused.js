// An INSERT that one stream compiled under PRAGMA defer_foreign_keys stays in the statement cache. For another stream it
// then fails with a foreign key error but keeps its row, which COMMIT stores.
// CONTROL=1 omits the PRAGMA from the first stream.
// Bug id: sql-07.
import { IS_CONTROL, reportVerdict, requirePackage, startCluster } from "../support/harness.js";
import { createDatabase, describeResult, runWithoutErrors } from "../support/sql_requests.js";

const { createClient } = requirePackage("@libsql/client");
const [node] = (await startCluster()).nodes;
await createDatabase(node, "orders");
await runWithoutErrors(node, "orders", [
  "CREATE TABLE orders(id INTEGER PRIMARY KEY)",
  "CREATE TABLE items(order_id REFERENCES orders)",
]);
const [loader, application] = [0, 1].map(() => createClient({ url: `${node.url}/db/orders/` }));
const insertItem = (orderId) => ({ sql: "INSERT INTO items VALUES (?)", args: [BigInt(orderId)] });

await loader.batch(
  [
    IS_CONTROL ? "SELECT 1" : "PRAGMA defer_foreign_keys = ON",
    "INSERT INTO orders VALUES (1)",
    insertItem(1),
  ],
  "write",
);

const transaction = await application.transaction("write");
const error = await transaction.execute(insertItem(99)).then(
  () => undefined,
  (cause) => cause,
);
if (!/FOREIGN KEY/.test(error?.message))
  reportVerdict(true, `the insert of an orphan row did not fail as expected: ${error}`);
await transaction.commit();

const items = await describeResult(node, "orders", "SELECT order_id FROM items");
reportVerdict(
  items !== '[["1"]]',
  `the insert of 99 failed with ${error.code}; stored items: ${items}`,
);
