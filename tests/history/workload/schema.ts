// The SQL that makes a database a hash chain of write ids. See `State`.

import { HASH_MODULUS, HASH_MULTIPLIER, type State } from "../history.js";

/** Each bucket fills a page, so a read that mixes pages of two commits returns a wrong total. */
const BUCKET_COUNT = 8;

// Idempotent, so that set-up can retry. write_id is not unique: a write applied twice must show.
export const SCHEMA_STATEMENTS = [
  "BEGIN IMMEDIATE",
  `CREATE TABLE IF NOT EXISTS log(length INTEGER PRIMARY KEY, write_id, hash, is_autocommit, padding)`,
  "CREATE INDEX IF NOT EXISTS log_by_hash ON log(hash)",
  "CREATE TABLE IF NOT EXISTS buckets(id INTEGER PRIMARY KEY, total, padding)",
  `CREATE TRIGGER IF NOT EXISTS update_total AFTER INSERT ON log WHEN new.is_autocommit
   BEGIN ${buildTotalUpdate("new.write_id")}; END`,
  "INSERT OR IGNORE INTO log VALUES (0, 0, 0, false, NULL)",
  ...Array.from(
    { length: BUCKET_COUNT },
    (_, id) => `INSERT OR IGNORE INTO buckets VALUES (${id}, 0, zeroblob(3000))`,
  ),
  "COMMIT",
];

/** Statements for the middle of a transaction. After a fatal one, nothing of it may commit. */
export const MIDDLE_STATEMENTS = [
  { sql: "SELECT count(*) FROM buckets", isFatal: false },
  { sql: "SELECT missing_column FROM buckets", isFatal: false },
  { sql: "INSERT INTO buckets VALUES (100, 1, NULL), (0, 1, NULL)", isFatal: false },
  { sql: "INSERT OR ROLLBACK INTO buckets VALUES (100, 1, NULL), (0, 1, NULL)", isFatal: true },
];

/** R*Tree keeps a blob handle open, which a rollback must release. */
export const RTREE_SCHEMA_STATEMENT =
  "CREATE VIRTUAL TABLE IF NOT EXISTS boxes USING rtree(id, low, high)";

/** Its second row violates a constraint. */
export const FAILING_RTREE_WRITE = "REPLACE INTO boxes VALUES (1, 0, 1), (2, 5, 1)";

/** Returns `rowCount` rows of 1 KiB. The first column is the row's number. */
export function buildLargeQuery(rowCount: number): string {
  return `WITH s(n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM s LIMIT ${rowCount})
    SELECT n, hex(zeroblob(512)) FROM s`;
}

/** A query that returns the same value in every committed state. */
export interface InvariantQuery {
  name: string;
  sql: string;
  expectedValue: number;
}

export const WRITE_IDS_QUERY = "SELECT write_id FROM log WHERE length > 0 ORDER BY length";

/** Unless `isAutocommit` is true, the transaction must also run `buildTotalUpdate(writeId)`. */
export function buildAppend(writeId: number, paddingBytes: number, isAutocommit: boolean): string {
  return `INSERT INTO log SELECT length + 1, ${writeId},
    (hash * ${HASH_MULTIPLIER} + ${writeId}) % ${HASH_MODULUS}, ${Number(isAutocommit)},
    randomblob(${paddingBytes}) FROM log ORDER BY length DESC LIMIT 1 RETURNING length, hash`;
}

export function buildTotalUpdate(writeId: number | string): string {
  return `UPDATE buckets SET total = total + ${writeId} WHERE id = ${writeId} % ${BUCKET_COUNT}`;
}

/** `samplePercent` is the position in the log of the row that is returned as `State.sample`. */
export function buildStateQuery(samplePercent: number): string {
  return `SELECT head.length, head.hash, (SELECT sum(total) FROM buckets), sample.length, sample.hash
    FROM (SELECT length, hash FROM log ORDER BY length DESC LIMIT 1) AS head
    CROSS JOIN log AS sample ON sample.length = head.length * ${samplePercent} / 100`;
}

/** Decodes the row of `buildAppend` or `buildStateQuery`. */
export function decodeState(row: number[]): State {
  const [length = -1, hash = -1, total, sampleLength = -1, sampleHash = -1] = row;
  if (total === undefined) return { length, hash };
  return { length, hash, total, sample: { length: sampleLength, hash: sampleHash } };
}
