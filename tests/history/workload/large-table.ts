// A table that makes the checked databases large. Each write also changes one of its rows, which is
// rarely cached, and maintenance statements rewrite it beside the writes.

import type { Random } from "../support.js";
import type { InvariantQuery } from "./schema.js";

export const ROWS_PER_MEBIBYTE = 1024;
const ROWS_PER_STATEMENT = 32 * ROWS_PER_MEBIBYTE;
const PADDING_BYTES = 950;
const PADDING = `randomblob(${PADDING_BYTES})`;

function buildRowId(writeId: string): string {
  return `${writeId} * 2654435761 % (SELECT max(id) + 1 FROM large)`;
}

/** Each statement is a transaction, and is idempotent. */
export function buildLargeTableStatements(rowCount: number): string[] {
  const statements = [
    "CREATE TABLE IF NOT EXISTS large(id INTEGER PRIMARY KEY, total, padding)",
    "CREATE INDEX IF NOT EXISTS large_by_total ON large(total)",
    `CREATE TRIGGER IF NOT EXISTS update_large AFTER INSERT ON log BEGIN
       UPDATE large SET total = total + new.write_id WHERE id = ${buildRowId("new.write_id")}; END`,
  ];
  for (let firstId = 0; firstId < rowCount; firstId += ROWS_PER_STATEMENT) {
    statements.push(`WITH s(id) AS (VALUES (${firstId}) UNION ALL SELECT id + 1 FROM s
      LIMIT ${Math.min(ROWS_PER_STATEMENT, rowCount - firstId)})
      INSERT OR IGNORE INTO large SELECT id, 0, ${PADDING} FROM s`);
  }
  return statements;
}

/** Returns one row for each row of `large` that disagrees with the log. */
export const LARGE_TABLE_ERRORS_QUERY = `SELECT 'large row ' || id || ' has a wrong total' FROM (
    SELECT id, total FROM large UNION ALL SELECT ${buildRowId("write_id")}, -write_id FROM log)
  GROUP BY id HAVING sum(total) != 0`;

/** These read pages that are rarely cached, so most of them run ahead. */
export function drawLargeTableQuery(random: Random, rowCount: number): InvariantQuery {
  const firstId = random.drawInteger(rowCount);
  const lastId = Math.min(rowCount - 1, firstId + random.drawElement([0, 50, 500, 5000]));
  const ids = [...new Set(Array.from({ length: 40 }, () => random.drawInteger(rowCount)))];
  const buildNextId = (id: string) => `(${id} * 7919 + 1) % ${rowCount}`;
  const getNextId = (id: number) => (id * 7919 + 1) % rowCount;
  const firstLength = `(SELECT max(length) * ${random.drawElement([20, 70, 100])} / 100 - 30 FROM log)`;
  return random.drawElement([
    {
      name: "range read",
      sql: `SELECT sum(id) FROM (SELECT id FROM large WHERE id BETWEEN ${firstId} AND ${lastId}
        AND length(padding) = ${PADDING_BYTES} ORDER BY id ${random.drawElement(["ASC", "DESC"])} LIMIT ${rowCount})`,
      expectedValue: ((firstId + lastId) * (lastId - firstId + 1)) / 2,
    },
    {
      name: "join read",
      sql: `SELECT sum(b.id) FROM large AS a
        CROSS JOIN large AS b ON b.id = ${buildNextId(`(a.id + length(a.padding) - ${PADDING_BYTES})`)}
        WHERE a.id IN (${ids.join()})`,
      expectedValue: ids.reduce((sum, id) => sum + getNextId(id), 0),
    },
    {
      // Detects a page of another commit or database.
      name: "changed row read",
      sql: `SELECT count(*) FROM (SELECT ${buildRowId("write_id")} AS id, sum(write_id) AS expected
          FROM log GROUP BY 1 HAVING max(length) - ${firstLength} BETWEEN 0 AND 30)
        LEFT JOIN large USING (id) WHERE total IS NOT expected`,
      expectedValue: 0,
    },
    {
      name: "index read",
      sql: "SELECT total(total) - (SELECT sum(total) FROM buckets) FROM large WHERE total > 0",
      expectedValue: 0,
    },
  ]);
}

/** None changes a `State` or a total, and each is valid after any other. */
export function drawMaintenanceStatement(random: Random, rowCount: number): string {
  const firstId = random.drawInteger(rowCount);
  const range = `id BETWEEN ${firstId} AND ${firstId + random.drawElement([50, 2000, 40_000])}`;
  return random.drawElement([
    "VACUUM",
    "REINDEX large_by_total",
    "CREATE INDEX IF NOT EXISTS large_by_padding ON large(substr(padding, 1, 16), total)",
    "DROP INDEX IF EXISTS large_by_padding",
    `CREATE TABLE IF NOT EXISTS copy AS SELECT * FROM large WHERE ${range}`,
    "DROP TABLE IF EXISTS copy",
    `ALTER TABLE buckets ALTER COLUMN padding TO padding DEFAULT ${firstId}`,
    `UPDATE large SET padding = ${PADDING} WHERE ${range}`,
    `REPLACE INTO large SELECT * FROM large WHERE ${range}`,
  ]);
}
