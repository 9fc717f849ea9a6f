// A table that makes the checked databases large. Each write also changes one of its rows, which is
// rarely cached, and maintenance statements rewrite it beside the writes.

import type { Random } from "../support.js";

export const ROWS_PER_MEBIBYTE = 1024;
const ROWS_PER_STATEMENT = 32 * ROWS_PER_MEBIBYTE;
const PADDING = "randomblob(950)";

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
