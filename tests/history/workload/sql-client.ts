import { EMPTY_RESULT, type Freshness, isLinearizable, type Write } from "../history.js";
import type { Random } from "../support.js";
import { type Recorder, selectHigherToken } from "./recorder.js";
import {
  buildAppend,
  buildLargeQuery,
  buildStateQuery,
  buildTotalUpdate,
  decodeState,
} from "./schema.js";
import {
  createSessionId,
  type Reply,
  type RequestOptions,
  type StatementResult,
  type Stream,
} from "./stream.js";

/** A session that the client maintains by passing on its highest token. */
export interface TokenChain {
  session: string;
  token?: string;
}

/** Large enough to spill to disk under the short settings. */
const LARGE_PADDING_BYTES = 150_000;

/**
 * Runs operations on one stream and records them. Each returns whether it succeeded; after a
 * failure the stream must be closed. `isLast` says that the stream is not used again.
 */
export class SqlClient {
  constructor(
    private readonly stream: Stream,
    private readonly recorder: Recorder,
    private readonly random: Random,
    private readonly chain?: TokenChain,
  ) {}

  async readState(freshness: Freshness, isLast: boolean, snapshot?: string): Promise<boolean> {
    const useComment = this.stream.transport === "websocket" || this.random.drawBoolean();
    const query = buildStateQuery(
      this.random.drawBoolean(0.1) ? this.random.drawInteger(100) : 100,
    );
    const start = performance.now();
    const reply = await (useComment
      ? this.executeStatements([formatComment(freshness) + query], { isLast })
      : this.executeStatements([query], { isLast, headers: formatHeaders(freshness) }));
    const outcome = decodeResult(reply.results[0]);
    this.recorder.recordEvent({
      type: "read",
      ...this.describeRequest(start, reply),
      ...freshness,
      hintCarrier: useComment ? "comment" : "header",
      snapshot,
      ...outcome,
    });
    return !outcome.error;
  }

  /** Reads the state before and after a result of `rowCount` KiB. The stream must use cursors. */
  async readAroundLargeResult(freshness: Freshness, rowCount: number): Promise<boolean> {
    const queries = [buildStateQuery(100), buildLargeQuery(rowCount), buildStateQuery(100)];
    const start = performance.now();
    const reply = await this.executeStatements(
      queries.map((sql) => formatComment(freshness) + sql),
    );
    const fields = { ...this.describeRequest(start, reply), ...freshness };
    const snapshot = createSessionId("cursor");
    const error = findError(reply);
    const [first, large, last] = reply.results;
    for (const result of [first, last]) {
      const outcome = decodeResult({ ...result, error });
      this.recorder.recordEvent({ type: "read", ...fields, snapshot, ...outcome });
    }
    if (error) return false;
    this.recorder.recordEvent({
      type: "assertion",
      database: fields.database,
      guarantee: "prefix",
      name: `a large ${fields.source} result is complete`,
      isPassed: large?.row?.[0] === rowCount,
      details: { ...fields, rowCount, lastRowNumber: large?.row?.[0] },
    });
    return true;
  }

  async runReadTransaction(): Promise<boolean> {
    const snapshot = createSessionId("transaction");
    return (
      !findError(await this.executeStatements(["BEGIN TRANSACTION READONLY"])) &&
      (await this.readState({}, false, snapshot)) &&
      (await this.readState({}, false, snapshot)) &&
      !findError(await this.executeStatements(["COMMIT"]))
    );
  }

  /** Sends `writeCount` transactions in one request, so a refusal must apply to all of them. */
  async runAutocommitWrites(writeCount: number, isLast: boolean): Promise<boolean> {
    const writes = Array.from({ length: writeCount }, () => this.prepareWrite("autocommit"));
    const reply = await this.executeStatements(
      writes.map(({ append }) => append),
      { isLast },
    );
    for (const [index, write] of writes.entries()) {
      const isIntermediate = index < writeCount - 1;
      write.recordOutcome(reply, true, { ...decodeResult(reply.results[index]), isIntermediate });
    }
    return !findError(reply);
  }

  /** Sends a write, often a large one, and a read in one request. */
  async runWriteAndRead(): Promise<boolean> {
    const start = performance.now();
    const write = this.prepareWrite("autocommit", 0.05);
    const reply = await this.executeStatements([write.append, buildStateQuery(100)], {
      isLast: true,
    });
    const [written, read] = reply.results.map(decodeResult);
    write.recordOutcome(reply, true, { ...written, isIntermediate: true });
    this.recorder.recordEvent({
      type: "read",
      ...this.describeRequest(start, reply),
      ownWriteLength: written?.state?.length,
      ...read,
    });
    return !findError(reply);
  }

  async runBatchWrite(isLast: boolean): Promise<boolean> {
    const write = this.prepareWrite("batch");
    const statements = [this.drawBegin(), write.append, write.update, "COMMIT"];
    const reply = await this.executeStatements(statements, { isConditional: true, isLast });
    const error = findError(reply);
    const isCommitSkipped = error !== undefined && !reply.results.at(-1)?.error;
    write.recordOutcome(reply, !isCommitSkipped, decodeResult({ ...reply.results[1], error }));
    return !error;
  }

  async runInteractiveWrite(lastStatement: "COMMIT" | "ROLLBACK"): Promise<boolean> {
    if (findError(await this.executeStatements([this.drawBegin()]))) return false;
    if (this.random.drawBoolean() && !(await this.readState({}, false))) return false;
    const write = this.prepareWrite("interactive");
    let row: number[] | undefined;
    for (const statement of [write.append, write.update, lastStatement]) {
      const reply = await this.executeStatements([statement]);
      const error = findError(reply);
      row ??= reply.results[0]?.row;
      if (statement === "COMMIT") write.recordOutcome(reply, true, decodeResult({ row, error }));
      else if (error ?? statement === "ROLLBACK") write.recordOutcome(reply, false, { error });
      if (error) return false;
    }
    return true;
  }

  private drawBegin(): string {
    return this.random.drawElement(["BEGIN", "BEGIN IMMEDIATE"]);
  }

  private prepareWrite(form: Write["form"], largeProbability = 0.001) {
    const writeId = this.recorder.allocateWriteId();
    const paddingBytes = this.random.drawBoolean(largeProbability)
      ? LARGE_PADDING_BYTES
      : this.random.drawInteger(100);
    const start = performance.now();
    return {
      append: buildAppend(writeId, paddingBytes, form === "autocommit"),
      update: buildTotalUpdate(writeId),
      recordOutcome: (reply: Reply, isCommitAttempted: boolean, outcome: Outcome) => {
        const request = this.describeRequest(start, reply);
        this.recorder.recordEvent({
          type: "write",
          ...request,
          form,
          writeId,
          isCommitAttempted,
          ...outcome,
        });
      },
    };
  }

  private async executeStatements(statements: string[], options: RequestOptions = {}) {
    const reply = await this.stream.executeStatements(statements, options);
    if (this.chain) this.chain.token = selectHigherToken(this.chain.token, reply.token);
    return reply;
  }

  private describeRequest(start: number, { token, servedBy }: Reply) {
    const { database, endpoint, transport, session } = this.stream;
    const sessions = this.chain ? [session, this.chain.session] : [session];
    const end = performance.now();
    return {
      database,
      node: endpoint.url,
      source: transport,
      sessions,
      start,
      end,
      token,
      servedBy,
    };
  }
}

type Outcome = Pick<Write, "state" | "error" | "isIntermediate">;

export function decodeResult({ row, error }: StatementResult = {}): Outcome {
  if (row && !error) return { state: decodeState(row) };
  return { error: error ?? { code: EMPTY_RESULT, message: "the statement returned no row" } };
}

export function findError(reply: Reply) {
  return reply.results.find(({ error }) => error)?.error;
}

function formatComment(freshness: Freshness): string {
  if (isLinearizable(freshness)) return "";
  const { maxStalenessMs, minToken } = freshness;
  const bound = maxStalenessMs === undefined ? "" : `max_staleness_ms=${maxStalenessMs} `;
  return `/*+ ${bound}${minToken ? `min_token=${minToken} ` : ""}*/ `;
}

function formatHeaders({ maxStalenessMs, minToken }: Freshness): Record<string, string> {
  return {
    ...(maxStalenessMs !== undefined && { "wakedb-max-staleness-ms": String(maxStalenessMs) }),
    ...(minToken && { "wakedb-min-token": minToken }),
  };
}
