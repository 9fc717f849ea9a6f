// `libsql` closes its stream after exec() and run(), so a session PRAGMA is acknowledged and then has no effect.
// CONTROL=1 runs the same calls on a local file.
// Bug id: client-44.
import path from "node:path";

import { createDatabase, runStatements } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, requirePackage, startCluster } from "../support/harness.js";

const cluster = await startCluster();
const { owner } = await createDatabase(cluster, "shop", ["SELECT 1"]);
const url = `${owner.url}/db/shop/`;
const Database = requirePackage("libsql");
const connection = new Database(IS_CONTROL ? path.join(cluster.directory, "shop.db") : url);
const schema = `CREATE TABLE customers (id INTEGER PRIMARY KEY);
  CREATE TABLE orders (customer REFERENCES customers ON DELETE CASCADE);
  INSERT INTO customers VALUES (1), (2); INSERT INTO orders VALUES (1), (2)`;
if (IS_CONTROL) connection.exec(schema);
else await runStatements(owner, "shop", schema.split(";"));
connection.pragma("foreign_keys = OFF");
for (const id of [1, 2]) connection.exec(`REPLACE INTO customers VALUES (${id})`);
const orderCount = connection.prepare("SELECT * FROM orders").all().length;
reportVerdict(orderCount !== 2, `${orderCount} of 2 orders remain`);
