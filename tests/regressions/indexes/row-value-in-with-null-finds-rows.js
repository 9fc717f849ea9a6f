// With an index, a row value IN stops at a NULL in its second column if an earlier key needs a conversion.
// CONTROL=1 replaces that NULL with 0.
// Bug id: sql-155.
import { checkSqlCases } from "../support/sql_cases.js";

const SCHEMA = [
  "CREATE TABLE stock(shop INT, sku INT, size INT)",
  "CREATE INDEX stock_key ON stock(shop, sku, size)",
  "INSERT INTO stock VALUES (NULL, NULL, 2), (1, 2, 2)",
];
const buildVariants = (prefix) =>
  ["NULL", "0"].map((size) => `${prefix} AND (sku, size) IN (VALUES (2, 2), (2, ${size}))`);

await checkSqlCases([
  {
    name: "one table",
    statements: [...SCHEMA, buildVariants("SELECT count(*) FROM stock WHERE shop = '1'")],
    expected: [[1]],
  },
  {
    name: "LEFT JOIN",
    statements: [
      ...SCHEMA,
      "CREATE TABLE request(shop_id TEXT)",
      "INSERT INTO request VALUES (3), (NULL), (2), (1)",
      buildVariants("SELECT count(sku) FROM request LEFT JOIN stock ON shop = shop_id"),
    ],
    expected: [[1]],
  },
]);
