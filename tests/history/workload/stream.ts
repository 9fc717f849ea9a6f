// The part of Hrana that the workload uses, independent of the transport.

import type { RequestError, Transport } from "../history.js";
import type { Endpoint } from "./endpoint.js";

export interface StatementResult {
  /** The first row, or a cursor's last. Absent if there is none, or if the statement failed or was skipped. */
  row?: number[];
  error?: RequestError;
}

export interface Reply {
  /** One per statement. The error of a whole request is repeated in each. */
  results: StatementResult[];
  token?: string;
  servedBy?: string;
}

export interface RequestOptions {
  /** Run each statement only if the previous one succeeded. */
  isConditional?: boolean;
  /** Allows the transport to close the stream in the same request. */
  isLast?: boolean;
  headers?: Record<string, string>;
}

/** Methods report failures in the reply and never retry. */
export interface Stream {
  readonly endpoint: Endpoint;
  readonly database: string;
  readonly transport: Transport;
  /** Identifies the session that the server tracks. */
  readonly session: string;
  executeStatements(statements: string[], options: RequestOptions): Promise<Reply>;
  close(): Promise<void>;
}

export type HranaRow = { value?: string }[];

export interface HranaResult {
  rows: HranaRow[];
}

export type HranaResponse =
  | { type: "execute"; result: HranaResult }
  | {
      type: "batch";
      result: { step_results: (HranaResult | null)[]; step_errors: (RequestError | null)[] };
    };

export interface CursorEntry {
  type?: string;
  baton?: string | null;
  step?: number;
  row?: HranaRow;
  error?: RequestError;
}

/** A pipeline result or a WebSocket response message. */
export interface HranaOutcome {
  response?: HranaResponse | { type: "fetch_cursor"; entries: CursorEntry[]; done: boolean };
  commit_token?: string;
  served_by?: string;
  error?: RequestError;
}

let sessionCount = 0;

export function createSessionId(kind: string): string {
  return `${kind}-${++sessionCount}`;
}

export function encodeBatch(statements: string[], { isConditional }: RequestOptions): object {
  const steps = statements.map((sql, index) => ({
    stmt: { sql },
    condition: isConditional && index > 0 ? { type: "ok", step: index - 1 } : undefined,
  }));
  return { steps };
}

export function decodeRow(row: HranaRow | undefined): number[] | undefined {
  return row?.map(({ value }) => Number(value ?? -1));
}

export function createErrorReply(statementCount: number, error: RequestError | undefined): Reply {
  return { results: Array.from({ length: statementCount }, () => ({ error })) };
}

export function decodeCursorEntries(
  entries: CursorEntry[],
  statementCount: number,
): StatementResult[] {
  const results = new Array<StatementResult>(statementCount).fill({});
  let step = 0;
  for (const entry of entries) {
    step = entry.step ?? step;
    if (entry.type === "row") results[step] = { row: decodeRow(entry.row) };
    if (entry.type === "step_end") step++;
    if (entry.type === "step_error") results[step++] = { error: entry.error };
    if (entry.type === "error") results.fill({ error: entry.error }, step);
  }
  return results;
}

export function decodeOutcome(outcome: HranaOutcome, statementCount: number): StatementResult[] {
  const { response, error } = outcome;
  if (!response) return createErrorReply(statementCount, error).results;
  if (response.type === "fetch_cursor")
    return decodeCursorEntries(response.entries, statementCount);
  if (response.type === "execute") return [{ row: decodeRow(response.result.rows[0]) }];
  return response.result.step_results.map((result, index) => ({
    row: decodeRow(result?.rows[0]),
    error: response.result.step_errors[index] ?? undefined,
  }));
}
