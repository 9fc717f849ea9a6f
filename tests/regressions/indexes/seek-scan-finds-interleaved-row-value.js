// After ANALYZE, a row value IN on the 2nd and 4th key with another IN on the 3rd misses rows. CONTROL=1 omits ANALYZE.
// Bug id: sql-156.
import { checkSqlCases } from "../support/sql_cases.js";

await checkSqlCases([
  {
    name: "interleaved IN terms",
    statements: [
      "CREATE TABLE t(a INT, b INT, c INT, d INT)",
      "INSERT INTO t VALUES (3, NULL, NULL, 1), (3, NULL, NULL, 1), (2, 1, 2, 2), (2, 1, 3, 3)",
      "CREATE TABLE x(g INT, h INT)",
      "INSERT INTO x VALUES (2, 2)",
      "CREATE INDEX i ON t(a, b, c, d)",
      ["ANALYZE", "SELECT 1"],
      "SELECT count(*) FROM x LEFT JOIN t ON a = g AND (b, d) IN (VALUES (1, 2), (1, 3), (1, 1)) AND c IN (3, NULL, h)",
    ],
    expected: [[2]],
  },
]);
