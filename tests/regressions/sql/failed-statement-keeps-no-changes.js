// In a transaction, a failed statement keeps some of its changes, and COMMIT makes them durable. CONTROL=1 runs the
// statement outside a transaction.
// Bug id: sql-140.
import { checkSqlCases } from "../support/sql_cases.js";

const CASES = [
  {
    name: "a STRICT type error in an INSERT",
    statements: [
      "CREATE TABLE stock(quantity INT) STRICT",
      ["BEGIN", "SELECT 1"],
      "INSERT INTO stock VALUES (40), (0.5)",
      "COMMIT",
      "SELECT count(*) FROM stock",
    ],
    expected: [[0]],
  },
  {
    name: "a STRICT type error in an UPDATE",
    statements: [
      "CREATE TABLE stock(quantity INT) STRICT",
      "INSERT INTO stock VALUES (40), (7)",
      ["BEGIN", "SELECT 1"],
      "UPDATE stock SET quantity = quantity / 2.0",
      "COMMIT",
      "SELECT * FROM stock",
    ],
    expected: [[40], [7]],
  },
  {
    name: "an error of a table function",
    statements: [
      "CREATE TABLE upload(body)",
      "CREATE TABLE item(sku)",
      "INSERT INTO upload VALUES ('[71]'), ('truncated')",
      ["BEGIN", "SELECT 1"],
      "INSERT INTO item SELECT atom FROM upload, json_each(body)",
      "COMMIT",
      "SELECT count(*) FROM item",
    ],
    expected: [[0]],
  },
  {
    name: "a rowid that is no integer",
    statements: [
      "CREATE TABLE item(sku)",
      ["BEGIN", "SELECT 1"],
      "REPLACE INTO item(rowid, sku) VALUES (8, 71), (8.5, 72)",
      "COMMIT",
      "SELECT count(*) FROM item",
    ],
    expected: [[0]],
  },
  {
    name: "an index expression that fails after REPLACE has deleted a row",
    statements: [
      "CREATE TABLE item(sku, delta)",
      "CREATE INDEX magnitude ON item(abs(delta))",
      "CREATE UNIQUE INDEX unique_sku ON item(sku)",
      "INSERT INTO item VALUES (71, -4)",
      ["BEGIN", "SELECT 1"],
      "REPLACE INTO item VALUES (71, 1 << 63)",
      "COMMIT",
      "SELECT delta FROM item",
    ],
    expected: [[-4]],
  },
];

await checkSqlCases(CASES);
