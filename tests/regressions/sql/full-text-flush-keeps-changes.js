// After a write to a full-text table in the transaction, changes() is 1 in a statement that follows an UPDATE of no
// row, so a guarded INSERT takes effect. CONTROL=1 omits the full-text write.
// Bug id: sql-154.
import { checkSqlCases } from "../support/sql_cases.js";

await checkSqlCases(
  ["fts5", "fts4"].map((module) => ({
    name: module,
    statements: [
      `CREATE VIRTUAL TABLE note USING ${module}(body)`,
      "CREATE TABLE stock(id INTEGER PRIMARY KEY, quantity)",
      "CREATE TABLE sale(stock_id)",
      "INSERT INTO stock VALUES (1, 0)",
      "BEGIN",
      ["INSERT INTO note VALUES ('gift wrap')", "SELECT 1"],
      "UPDATE stock SET quantity = quantity - 1 WHERE id = 1 AND quantity > 0",
      "INSERT INTO sale SELECT 1 WHERE changes() > 0",
      "COMMIT",
      "SELECT count(*) FROM sale",
    ],
    expected: [[0]],
  })),
);
