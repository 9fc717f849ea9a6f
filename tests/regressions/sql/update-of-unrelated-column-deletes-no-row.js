// An UPDATE of a column that no constraint uses deletes another row, because it computes a UNIQUE STORED column
// again without the JSON subtype. CONTROL=1 gives the other row a different value.
// Bug id: sql-151.
import { IS_CONTROL } from "../support/harness.js";
import { checkSqlCases, collectErrorsAndRows } from "../support/sql_cases.js";

await checkSqlCases(
  [
    {
      name: "UNIQUE ON CONFLICT REPLACE",
      statements: [
        "CREATE TABLE post(id INTEGER PRIMARY KEY, tags, view_count, document AS (json_array(tags)) STORED UNIQUE ON CONFLICT REPLACE)",
        "INSERT INTO post VALUES (1, json('[1]'), 0)",
        ["INSERT INTO post VALUES (2, '[1]', 0)", "INSERT INTO post VALUES (2, '[2]', 0)"],
        "UPDATE post SET view_count = 1 WHERE id = 1",
        "SELECT id, view_count FROM post ORDER BY id",
      ],
      expected: IS_CONTROL
        ? [
            [1, 1],
            [2, 0],
          ]
        : [["UNIQUE constraint failed: post.document"], [1, 0], [2, 0]],
    },
  ],
  collectErrorsAndRows,
);
