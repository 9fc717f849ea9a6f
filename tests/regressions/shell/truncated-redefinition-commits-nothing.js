// Input that ends inside the transaction of "-- RedefineTables" is committed, with exit code 0.
// CONTROL=1 sends the whole script.
// Bug id: client-45.
import { spawnSync } from "node:child_process";

import { createDatabase, runStatements } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, startCluster, WAKEDB } from "../support/harness.js";

const { owner } = await createDatabase(await startCluster(), "shop", ["CREATE TABLE orders (id)"]);
const lines = [
  "-- RedefineTables",
  "PRAGMA defer_foreign_keys=ON;",
  "PRAGMA foreign_keys=OFF;",
  "CREATE TABLE new_orders (id NOT NULL);",
  "INSERT INTO new_orders SELECT id FROM orders;",
  "DROP TABLE orders;",
  "ALTER TABLE new_orders RENAME TO orders;",
  "PRAGMA foreign_keys=ON;",
];
const { status } = spawnSync(WAKEDB, ["shell", "shop", "--url", owner.url], {
  input: (IS_CONTROL ? lines : lines.slice(0, -2)).join("\n"),
});
const [tableNames] = await runStatements(owner, "shop", ["SELECT name FROM sqlite_schema"]);
reportVerdict(`${tableNames}` !== "orders", `exit code ${status}; tables: ${tableNames}`);
