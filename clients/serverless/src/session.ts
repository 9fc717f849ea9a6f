import { DatabaseError, Session, type Config, type QueryOptions } from "@tursodatabase/serverless";
import type { StatementQueue } from "./statement-queue.js";

const BOUND_HEADER = "wakedb-max-staleness-ms";

type CursorEntries = AsyncGenerator<{ type: string }>;

/** Private methods of a Session. */
interface CursorTracker {
  /** Passes a cursor's entries on, and derives `inTransaction` from its last step. */
  trackAutocommit(entries: CursorEntries, ...args: unknown[]): CursorEntries;
  /** Asks the node for `inTransaction`. */
  refreshAutocommit(): Promise<void>;
}

/** The driver takes the end of a response for the end of its rows, which a proxy can falsify. */
export function requireCompleteCursors(session: Session): void {
  const tracker = session as unknown as CursorTracker;
  const trackAutocommit = tracker.trackAutocommit.bind(tracker);
  tracker.trackAutocommit = async function* (entries, ...args) {
    const wasInTransaction = session.inTransaction;
    let hasEndedStep = false;
    for await (const entry of trackAutocommit(entries, ...args)) {
      hasEndedStep ||= entry.type === "step_end" || entry.type.endsWith("error");
      yield entry;
    }
    // A response that lacks only its last step looks like the start of a transaction.
    if (session.inTransaction && !wasInTransaction) await tracker.refreshAutocommit();
    if (!hasEndedStep) throw new DatabaseError("the response is truncated", "OUTCOME_UNKNOWN");
  };
}

export class CheckedSession extends Session {
  readonly #config: Config;
  readonly #queue: StatementQueue;
  // Whether the stream's commit token may be below a commit of this client.
  #mayLackCommit = false;

  constructor(config: Config, queue: StatementQueue) {
    super(config);
    this.#config = config;
    this.#queue = queue;
    requireCompleteCursors(this);
  }

  /** Makes the next read linearizable, which raises the stream's token for all later ones. */
  recordOutsideCommit(): void {
    this.#mayLackCommit = true;
  }

  override describe(sql: string, options?: QueryOptions): ReturnType<Session["describe"]> {
    return this.#sendRequest([], options, (checkedOptions) => super.describe(sql, checkedOptions));
  }

  override execute(...[sql, args, hasSafeIntegers, options]: Parameters<Session["execute"]>) {
    return this.#sendRequest([sql], options, (checkedOptions) =>
      super.execute(sql, args, hasSafeIntegers, checkedOptions),
    );
  }

  override batch(...[statements, mode, options, ...flags]: Parameters<Session["batch"]>) {
    const texts = statements.map((statement) =>
      typeof statement === "string" ? statement : statement.sql,
    );
    return this.#sendRequest(texts, options, (checkedOptions) =>
      super.batch(statements, mode, checkedOptions, ...flags),
    );
  }

  override sequence(sql: string, options?: QueryOptions) {
    return this.#sendRequest([sql], options, (checkedOptions) =>
      super.sequence(sql, checkedOptions),
    );
  }

  async #sendRequest<Result>(
    texts: string[],
    options: QueryOptions | undefined,
    send: (options: QueryOptions) => Promise<Result>,
  ): Promise<Result> {
    const hasKeyword = (pattern: RegExp) => texts.some((text) => pattern.test(text));
    const wasInTransaction = this.inTransaction;
    const requestHeaders: Record<string, string> = {
      "Wakedb-Client": "serverless",
      "Wakedb-Request-Time-Ms": String(Date.now()),
      ...options?.requestHeaders,
    };
    if (this.#mayLackCommit && !wasInTransaction) {
      // fetch() would join the values of names that differ only in case.
      const names = Object.keys({ ...this.#config.requestHeaders, ...requestHeaders });
      requestHeaders[names.find((name) => name.toLowerCase() === BOUND_HEADER) ?? BOUND_HEADER] =
        "0";
      // These statements can succeed without reading the newest state.
      this.#mayLackCommit = texts.length === 0 || hasKeyword(/\b(BEGIN|SAVEPOINT|ROLLBACK)\b/i);
    }
    try {
      return await send({ ...options, requestHeaders });
    } catch (error) {
      // Below format level 4, a failed request loses the stream's token and its transaction.
      this.#mayLackCommit = true;
      const isSqlError = error instanceof DatabaseError && error.code?.startsWith("SQL");
      const hasLostTransaction = wasInTransaction
        ? !isSqlError
        : hasKeyword(/\b(BEGIN|SAVEPOINT)\b/i);
      if (hasLostTransaction && !this.inTransaction) this.#queue.rejectWaiters(error as Error);
      throw error;
    }
  }
}
