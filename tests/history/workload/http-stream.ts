import type { Endpoint } from "./endpoint.js";
import {
  createErrorReply,
  createSessionId,
  type CursorEntry,
  decodeCursorEntries,
  decodeOutcome,
  encodeBatch,
  type HranaOutcome,
  type Reply,
  type RequestOptions,
  type StatementResult,
  type Stream,
} from "./stream.js";

/** A Hrana stream over `v3/pipeline` or `v3/cursor`. */
export class HttpStream implements Stream {
  readonly session = createSessionId("stream");
  private baton: string | null = null;

  constructor(
    public endpoint: Endpoint,
    readonly database: string,
    readonly transport: "pipeline" | "cursor",
  ) {}

  async executeStatements(statements: string[], options: RequestOptions): Promise<Reply> {
    const response = await this.sendRequest(
      this.transport,
      this.encodeRequest(statements, options),
      options.headers,
    );
    if (response.error) return createErrorReply(statements.length, response.error);
    const body = response.body.toString();
    return {
      results:
        this.transport === "cursor"
          ? this.decodeCursor(body, statements.length)
          : this.decodePipeline(body, statements.length, options),
      token: response.headers["wakedb-commit-token"] as string | undefined,
      servedBy: response.headers["wakedb-served-by"] as string | undefined,
    };
  }

  async close(): Promise<void> {
    if (this.baton !== null) await this.sendRequest("pipeline", { requests: [{ type: "close" }] });
  }

  private sendRequest(resource: string, fields: object, headers?: Record<string, string>) {
    const body = { baton: this.baton, ...fields };
    return this.endpoint.sendRequest("POST", `/db/${this.database}/v3/${resource}`, body, headers);
  }

  private encodeRequest(statements: string[], options: RequestOptions): object {
    if (this.transport === "cursor") return { batch: encodeBatch(statements, options) };
    const requests = options.isConditional
      ? [{ type: "batch", batch: encodeBatch(statements, options) }]
      : statements.map((sql) => ({ type: "execute", stmt: { sql } }));
    return { requests: options.isLast ? [...requests, { type: "close" }] : requests };
  }

  private decodePipeline(body: string, statementCount: number, options: RequestOptions) {
    const { baton, results } = JSON.parse(body) as {
      baton: string | null;
      results: HranaOutcome[];
    };
    this.baton = baton;
    if (options.isLast) results.pop();
    const statementsPerRequest = options.isConditional ? statementCount : 1;
    return results.flatMap((outcome) => decodeOutcome(outcome, statementsPerRequest));
  }

  private decodeCursor(body: string, statementCount: number): StatementResult[] {
    const [header, ...entries] = body
      .trimEnd()
      .split("\n")
      .map((line) => JSON.parse(line) as CursorEntry);
    this.baton = header?.baton ?? null;
    return decodeCursorEntries(entries, statementCount);
  }
}
