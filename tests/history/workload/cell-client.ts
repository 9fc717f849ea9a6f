// Interactive transactions of both modes on a few contended cells. See checker/serializability.ts.

import { classifyError, isFaultError } from "../checker/errors.js";
import type { CellStep, CellTransaction, RequestError } from "../history.js";
import type { Random } from "../support.js";
import type { Endpoint } from "./endpoint.js";
import { HttpStream } from "./http-stream.js";
import type { Recorder } from "./recorder.js";
import { findError } from "./sql-client.js";
import type { HranaResult } from "./stream.js";

const KEY_COUNT = 16;

// Without rowids, the journal's INSERT has the same result in every state.
export const CELL_SCHEMA_STATEMENTS = [
  "CREATE TABLE IF NOT EXISTS cells(key PRIMARY KEY, value) WITHOUT ROWID",
  "CREATE TABLE IF NOT EXISTS cell_journal(position PRIMARY KEY, id) WITHOUT ROWID",
];

function drawStep(random: Random, id: number, isRead: boolean): CellStep {
  const key = random.drawInteger(KEY_COUNT);
  if (isRead) return { kind: "read", key, lastKey: key + random.drawInteger(3), count: 0, sum: 0 };
  return random.drawBoolean(0.8) ? { kind: "put", key, value: id } : { kind: "delete", key };
}

function formatStep(step: CellStep): string {
  if (step.kind === "put") return `REPLACE INTO cells VALUES (${step.key}, ${step.value})`;
  if (step.kind === "delete") return `DELETE FROM cells WHERE key = ${step.key}`;
  return `SELECT count(*), ifnull(sum(value), 0) FROM cells
    WHERE key BETWEEN ${step.key} AND ${step.lastKey}`;
}

export async function runCellTransaction(
  endpoint: Endpoint,
  database: string,
  recorder: Recorder,
  random: Random,
): Promise<void> {
  const stream = new HttpStream(endpoint, database, random.drawElement(["pipeline", "cursor"]));
  const id = recorder.allocateWriteId();
  const begin = random.drawElement(["BEGIN", "BEGIN IMMEDIATE", "BEGIN CONCURRENT"]);
  const steps: CellStep[] = [];
  const stepCount = 2 + random.drawInteger(3);
  let error: RequestError | undefined;
  let isOnReplica: boolean | undefined;
  while (!error && steps.length < stepCount) {
    const step = drawStep(random, id, random.drawBoolean(steps.length === 0 ? 0.9 : 0.4));
    const statements = [...(steps.length === 0 ? [begin] : []), formatStep(step)];
    const reply = await stream.executeStatements(statements, { isConditional: true });
    const [count = -1, sum = -1] = reply.results.at(-1)?.row ?? [];
    error = findError(reply);
    isOnReplica ??= reply.servedBy?.includes("role=replica");
    if (!error) steps.push(step.kind === "read" ? { ...step, count, sum } : step);
  }
  let outcome: CellTransaction["outcome"] = "rolled back";
  if (!error && steps.some(({ kind }) => kind !== "read") && random.drawBoolean(0.9)) {
    const append = `INSERT INTO cell_journal
      SELECT ifnull(max(position), 0) + 1, ${id} FROM cell_journal`;
    error = findError(await stream.executeStatements([append, "COMMIT"], { isConditional: true }));
    if (!error) outcome = "committed";
    else if (classifyError(error) !== "refused") outcome = "unknown";
  }
  await stream.close();
  if (error?.code === "SQLITE_BUSY_SNAPSHOT") outcome = "conflict";
  recorder.recordEvent({ type: "transaction", database, id, begin, steps, isOnReplica, outcome });
  if (!error || isFaultError(error)) return;
  recorder.recordEvent({
    type: "assertion",
    database,
    guarantee: "error-contract",
    name: "a transaction fails only by a fault or a conflict",
    isPassed: false,
    details: { id, error },
  });
}

/** Call it after a write that follows all transactions. Returns whether it succeeded. */
export async function recordCommitOrder(
  endpoint: Endpoint,
  database: string,
  recorder: Recorder,
): Promise<boolean> {
  const stmt = { sql: "SELECT id FROM cell_journal ORDER BY position" };
  const response = await endpoint.sendRequest("POST", `/db/${database}/v3/pipeline`, {
    requests: [{ type: "execute", stmt }, { type: "close" }],
  });
  if (response.error) return false;
  const { results } = JSON.parse(response.body.toString()) as {
    results: { response?: { result: HranaResult } }[];
  };
  const ids = results[0]?.response?.result.rows.map((row) => Number(row[0]?.value));
  if (ids) recorder.recordEvent({ type: "commit-order", database, ids });
  return ids !== undefined;
}
