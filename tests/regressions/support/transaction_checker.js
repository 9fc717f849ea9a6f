// Compares recorded transactions with a serial execution in a local SQLite.
//
// A transaction is { id, statements, results, responses, minLsn, maxLsn, outcome }. A response is
// { resultCount, lsn }: all results up to it must hold in the surviving state that its token names.
// Without a token, any state from `minLsn` to `maxLsn` will do.
import { requirePackage } from "./harness.js";
import { EXPLICIT_ROWID_STEP, SCHEMA, STATE_QUERIES } from "./transaction_generator.js";

function executeStatement(database, { kind, sql }) {
  try {
    if (kind === "sequence") return (database.exec(sql), { rows: [] });
    const statement = database.prepare(sql);
    if (statement.columns().length === 0) {
      const { changes } = statement.run();
      return { rows: [], changeCount: /^(INSERT|UPDATE|DELETE)/.test(sql) ? changes : undefined };
    }
    const rows = statement.raw().all();
    return { rows: rows.map((row) => row.map((value) => (value === null ? null : `${value}`))) };
  } catch (error) {
    return { error };
  }
}

const describeResult = ({ error, rows, changeCount }, hasChangeCount) =>
  error
    ? `error ${error.message.replace(/^SQLite error: /, "")}`
    : JSON.stringify([rows, hasChangeCount ? changeCount : null]);

/** Runs statements 1 to `resultCount` - 1, and returns the first difference. */
function findDifference(database, transaction, resultCount, { pinsRowids, maxRowidGap }) {
  for (let index = 1; index < resultCount; ++index) {
    const { kind, sql, table, mayUpdate, pinInputs } = transaction.statements[index];
    const actual = transaction.results[index];
    if (maxRowidGap && table === "items" && !mayUpdate && !actual.error) {
      const [lastRowid] = database.prepare("SELECT ifnull(max(id), 0) FROM items").raw().get();
      const gap = actual.rows[0][0] - lastRowid - 1;
      if (gap < 0 || gap > maxRowidGap) return `rowid ${actual.rows[0][0]} follows ${lastRowid}`;
    }
    const pinnedSql =
      pinInputs && !actual.error ? pinInputs(actual.rows[0] ?? [actual.rowid], pinsRowids) : sql;
    const expected = executeStatement(database, { kind, sql: pinnedSql });
    const [expectedText, actualText] = [expected, actual].map((result) =>
      describeResult(result, expected.changeCount !== undefined),
    );
    if (expectedText !== actualText)
      return `${pinnedSql}: expected ${expectedText.slice(0, 150)}, got ${actualText.slice(0, 150)}`;
  }
}

/**
 * `finalState` has the rows of STATE_QUERIES. With `hasSqliteRowids`, no transaction was concurrent.
 * Returns { violations, checkCount }.
 */
export function checkTransactions({ transactions, finalState, initialLsn, hasSqliteRowids }) {
  const database = new (requirePackage("libsql"))(":memory:");
  database.exec(`PRAGMA foreign_keys = ON; ${SCHEMA}`);
  const violations = [];
  const commitOrder = finalState[0].map(([, id]) => transactions.get(id));
  const commitLsns = new Map(commitOrder.map(({ id }, index) => [id, initialLsn + index + 1]));
  const checksByLsn = new Map();
  const checks = [];
  for (const transaction of transactions.values()) {
    const { id, outcome, responses, minLsn, maxLsn, commitLsn } = transaction;
    if (outcome === "committed" && commitLsns.get(id) !== (commitLsn ?? commitLsns.get(id) ?? -1))
      violations.push(`${id} was acknowledged at LSN ${commitLsn}, and has ${commitLsns.get(id)}`);
    if (outcome === "failed" && commitLsns.has(id)) violations.push(`${id} failed and committed`);
    for (const { resultCount, lsn } of responses) {
      if (resultCount > 1 && lsn < minLsn) violations.push(`${id} read LSN ${lsn} after ${minLsn}`);
      const check = { transaction, resultCount, lsn, difference: "its state does not exist" };
      checks.push(check);
      for (let candidate = lsn ?? minLsn; candidate <= (lsn ?? maxLsn); ++candidate) {
        if (!checksByLsn.has(candidate)) checksByLsn.set(candidate, []);
        checksByLsn.get(candidate).push(check);
      }
    }
  }
  const maxRowidGap = hasSqliteRowids && EXPLICIT_ROWID_STEP / 2;
  for (let index = 0; ; ++index) {
    for (const check of checksByLsn.get(initialLsn + index) ?? []) {
      if (!check.difference) continue;
      database.exec("BEGIN");
      const options = { pinsRowids: true, maxRowidGap };
      check.difference = findDifference(database, check.transaction, check.resultCount, options);
      database.exec("ROLLBACK");
    }
    const transaction = commitOrder[index];
    if (!transaction) break;
    database.exec("BEGIN");
    const resultCount = transaction.markIndex;
    const difference = findDifference(database, transaction, resultCount, {
      pinsRowids: !hasSqliteRowids,
    });
    // The oracle's later states would all differ.
    if (difference) {
      violations.push(
        `${transaction.id} committed at LSN ${initialLsn + index + 1}: ${difference}`,
      );
      return { violations, checkCount: 0 };
    }
    database.exec(`${transaction.statements[resultCount].sql}; COMMIT`);
  }
  for (const { transaction, lsn, difference } of checks)
    if (difference) violations.push(`${transaction.id} was answered at LSN ${lsn}: ${difference}`);
  STATE_QUERIES.forEach((sql, index) => {
    if (
      JSON.stringify(executeStatement(database, { sql }).rows) !== JSON.stringify(finalState[index])
    )
      violations.push(`the final state differs: ${sql}`);
  });
  return { violations, checkCount: checks.length };
}
