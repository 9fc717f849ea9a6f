// ALTER COLUMN checks the rows with an UPDATE that assigns columns to themselves, which skips some checks and indexes.
// CONTROL=1 uses definitions that this UPDATE covers. A refused ALTER COLUMN or COMMIT passes.
// Bug id: sql-09.
import { IS_CONTROL, reportVerdict, startCluster } from "../support/harness.js";
import {
  createDatabase,
  describeResult,
  runRequests,
  runWithoutErrors,
} from "../support/sql_requests.js";

const [node] = (await startCluster()).nodes;
const cases = {
  foreign_key: {
    setup: [
      "CREATE TABLE orders(id INTEGER PRIMARY KEY)",
      "CREATE TABLE items(order_id)",
      "INSERT INTO items VALUES (1), (2), (3)",
    ],
    change: [
      "BEGIN",
      `ALTER TABLE items ALTER COLUMN order_id TO order_id REFERENCES orders${IS_CONTROL ? "" : " DEFERRABLE INITIALLY DEFERRED"}`,
      "INSERT INTO orders VALUES (1)",
      "COMMIT",
    ],
  },
  check: {
    setup: ["CREATE TABLE items(price, quantity)", "INSERT INTO items VALUES (-1, -1)"],
    change: [
      `ALTER TABLE items ALTER COLUMN price TO price CHECK (${IS_CONTROL ? "price" : "quantity"} > 0)`,
    ],
  },
  generated: {
    setup: [
      "CREATE TABLE items(price, kind AS (price + 1) STORED)",
      "CREATE INDEX items_kind ON items(kind)",
      "INSERT INTO items VALUES (1)",
    ],
    change: [
      `ALTER TABLE items ALTER COLUMN kind TO kind AS (${IS_CONTROL ? "price + 2" : "7"}) STORED`,
    ],
  },
};
const failures = [];
for (const [database, { setup, change }] of Object.entries(cases)) {
  await createDatabase(node, database);
  await runWithoutErrors(node, database, setup);
  await runRequests(node, database, change);
  const integrity = await describeResult(node, database, "PRAGMA integrity_check");
  const orphans = await describeResult(node, database, "PRAGMA foreign_key_check");
  if (integrity !== '[["ok"]]' || orphans !== "[]")
    failures.push(`${database}: integrity_check ${integrity}, foreign_key_check ${orphans}`);
}
reportVerdict(failures.length > 0, failures.join("; ") || "no violation is stored");
