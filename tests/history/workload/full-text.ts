// An FTS5 index of the most recent writes. FTS5 buffers changes in the connection's memory and runs
// its own statements, so checkpoints and repeated transactions must restore that state too.

import type { Random } from "../support.js";
import type { InvariantQuery } from "./schema.js";

const DOCUMENT_COUNT = 3000;
const TERM_COUNT = 97;

/** Each statement is a transaction, and is idempotent. */
export const FULL_TEXT_STATEMENTS = [
  "CREATE VIRTUAL TABLE IF NOT EXISTS documents USING fts5(body)",
  `CREATE TRIGGER IF NOT EXISTS update_documents AFTER INSERT ON log BEGIN
     INSERT INTO documents(rowid, body) VALUES (new.length,
       'term' || (new.write_id % ${TERM_COUNT}) || ' ' || replace(hex(randomblob(200)), '0', ' '));
     DELETE FROM documents WHERE rowid = new.length - ${DOCUMENT_COUNT}; END`,
];

export const FULL_TEXT_MAINTENANCE_STATEMENTS = [
  "INSERT INTO documents(documents) VALUES ('optimize')",
  "INSERT INTO documents(documents) VALUES ('rebuild')",
];

/** Fails if the index disagrees with the documents. */
export const FULL_TEXT_INTEGRITY_CHECK =
  "INSERT INTO documents(documents) VALUES ('integrity-check')";

export function drawFullTextQuery(random: Random): InvariantQuery {
  const term = random.drawInteger(TERM_COUNT);
  return {
    name: "full-text read",
    sql: `SELECT (SELECT total(rowid) FROM (
        SELECT rowid FROM documents('term${term}') ORDER BY rank LIMIT ${DOCUMENT_COUNT}))
      - (SELECT total(length) FROM log WHERE write_id % ${TERM_COUNT} = ${term}
        AND length > (SELECT max(length) FROM log) - ${DOCUMENT_COUNT})`,
    expectedValue: 0,
  };
}
