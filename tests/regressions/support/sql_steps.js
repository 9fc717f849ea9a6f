// The steps of a case in sql/cases. See docs/testing.md.
import assert from "node:assert/strict";

import { IS_CONTROL } from "./harness.js";

/** The following statements run in another request and stream. */
export const NEW_STREAM = Symbol("new stream");
/** Ends the stream. The administration API's `verify` must then succeed. */
export const VERIFY = Symbol("verify");

function decodeValue({ type, value, base64 }) {
  if (type === "integer") return Number(value);
  if (type === "float") return { real: value };
  return type === "blob" ? { base64 } : (value ?? null);
}

/** Runs `statements` on one stream. Returns `{ rows, readRowCount }` or `{ error }` for each. */
export async function runStatements(cluster, node, database, statements) {
  const { status, text, json } = await cluster.runSql(node, database, statements);
  assert.equal(status, 200, text);
  return statements.map((_, index) => {
    const { error, response } = json.results[index];
    if (error) return { error: `${error.code}: ${error.message}` };
    const { rows, rows_read: readRowCount } = response.result;
    return { rows: rows.map((row) => row.map(decodeValue)), readRowCount };
  });
}

// A control has only its rows checked, because it can lack the errors of its case.
function selectVariant(step) {
  if (!IS_CONTROL) return step;
  const { sql, control = sql, rows, controlRows = rows } = step;
  return { ...step, sql: control, rows: controlRows, error: undefined, isUnchecked: !controlRows };
}

function checkResult({ sql, rows = [], error, pattern, maxReadRowCount }, result) {
  assert.deepEqual({ sql, error: result.error }, { sql, error });
  if (error) return;
  if (pattern) assert.match(String(result.rows), pattern);
  else assert.deepEqual({ sql, rows: result.rows }, { sql, rows });
  if (maxReadRowCount)
    assert.ok(result.readRowCount <= maxReadRowCount, `${sql} read ${result.readRowCount} rows`);
}

export async function checkSteps(cluster, node, database, steps) {
  let pendingSteps = [];
  for (const step of [...steps, NEW_STREAM]) {
    if (step !== NEW_STREAM && step !== VERIFY) {
      const variant = selectVariant(typeof step === "string" ? { sql: step } : step);
      if (variant.sql) pendingSteps.push(variant);
      continue;
    }
    if (pendingSteps.length > 0) {
      const statements = pendingSteps.map(({ sql }) => sql);
      const results = await runStatements(cluster, node, database, statements);
      for (const [index, pendingStep] of pendingSteps.entries())
        if (!pendingStep.isUnchecked) checkResult(pendingStep, results[index]);
      pendingSteps = [];
    }
    if (step === VERIFY) {
      const response = await cluster.sendAdmin(node, "POST", `/databases/${database}/verify`, {});
      assert.equal(response.status, 200, response.text);
    }
  }
}
