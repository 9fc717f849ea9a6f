import { DatabaseError, Session, type Config, type QueryOptions } from "@tursodatabase/serverless";
import type { StatementQueue } from "./statement-queue.js";

const BOUND_HEADER = "wakedb-max-staleness-ms";

const QUOTED_TEXT_OR_COMMENT =
  /'[^']*'?|"[^"]*"?|`[^`]*`?|\[[^\]]*\]?|--[^\n]*|\/\*[^]*?(?:\*\/|$)/g;

type CursorEntries = AsyncGenerator<{ type: string; commit_token?: string }>;

/** Private members of a Session. */
interface SessionInternals {
  /** The stream's URL, once a response has had one. It contains the stream's commit token. */
  baseUrl: string;
  /** Passes a cursor's entries on, and derives `inTransaction` from its last step. */
  trackAutocommit(entries: CursorEntries, ...args: unknown[]): CursorEntries;
  /** Asks the node for `inTransaction`. */
  refreshAutocommit(): Promise<void>;
}

function hasStatement(texts: string[], keywords: string[]): boolean {
  return texts.some((text) =>
    text
      .replace(QUOTED_TEXT_OR_COMMENT, " ")
      .split(";")
      .some((statement) => keywords.includes(/^\s*(\w*)/.exec(statement)![1].toUpperCase())),
  );
}

/** The driver takes the end of a response for the end of its rows, which a proxy can falsify. */
function requireCompleteCursors(session: Session): void {
  const tracker = session as unknown as SessionInternals;
  const trackAutocommit = tracker.trackAutocommit.bind(tracker);
  tracker.trackAutocommit = async function* (entries, ...args) {
    let hasEndedStep = false;
    let hasLastLine = false;
    for await (const entry of trackAutocommit(entries, ...args)) {
      hasEndedStep ||= entry.type === "step_end" || entry.type.endsWith("error");
      hasLastLine = entry.commit_token !== undefined;
      yield entry;
    }
    // A response that lacks only its last step looks like one from inside a transaction.
    if (session.inTransaction && !hasLastLine) await tracker.refreshAutocommit();
    if (!hasEndedStep) throw new DatabaseError("the response is truncated", "OUTCOME_UNKNOWN");
  };
}

export class CheckedSession extends Session {
  readonly #config: Config;
  readonly #queue?: StatementQueue;
  readonly #initialUrl = (this as unknown as SessionInternals).baseUrl;
  // Whether the stream's commit token may be below a commit of this client.
  #mayLackCommit = false;

  constructor(config: Config, queue?: StatementQueue) {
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
    const wasInTransaction = this.inTransaction;
    const requestHeaders: Record<string, string> = {
      "Wakedb-Client": "serverless",
      "Wakedb-Request-Time-Ms": String(Date.now()),
      ...options?.requestHeaders,
    };
    const isLinearizable = this.#mayLackCommit && !wasInTransaction;
    if (isLinearizable) {
      // fetch() would join the values of names that differ only in case.
      const names = Object.keys({ ...this.#config.requestHeaders, ...requestHeaders });
      requestHeaders[names.find((name) => name.toLowerCase() === BOUND_HEADER) ?? BOUND_HEADER] =
        "0";
      // These statements can succeed without reading the newest state.
      this.#mayLackCommit =
        texts.length === 0 || hasStatement(texts, ["BEGIN", "SAVEPOINT", "ROLLBACK"]);
    }
    try {
      return await send({ ...options, requestHeaders });
    } catch (error) {
      // Below format level 4 a stream has no URL, so a failed request loses its token and transaction.
      const hasStreamUrl = (this as unknown as SessionInternals).baseUrl !== this.#initialUrl;
      this.#mayLackCommit ||= isLinearizable || !hasStreamUrl;
      const isSqlError = error instanceof DatabaseError && error.code?.startsWith("SQL");
      const hasLostTransaction = wasInTransaction
        ? !isSqlError
        : hasStatement(texts, ["BEGIN", "SAVEPOINT"]);
      if (hasLostTransaction && !this.inTransaction) this.#queue?.rejectWaiters(error as Error);
      throw error;
    }
  }
}
