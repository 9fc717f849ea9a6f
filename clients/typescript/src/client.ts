import * as libsql from "@libsql/client/http";

import { addRequestTime, formatFreshnessHint, type Freshness } from "./freshness.js";
import { addOutcomeCheck, addRetries, type Fetch } from "./retry.js";
import { addSessionTracking, Session } from "./session.js";
import { runWithConflictRetries, type TransactionBody } from "./transaction.js";

export interface Config extends Pick<
  libsql.Config,
  "url" | "authToken" | "tls" | "intMode" | "concurrency"
> {
  /** The default is "linearizable". */
  freshness?: Freshness;
  /** Continues the session that exported this token. */
  sessionToken?: string;
  /** No retry starts later than this after the first attempt. The default is 10000; 0 disables. */
  retryTimeoutMs?: number;
  fetch?: Fetch;
}

export interface Client extends libsql.Client {
  readonly session: Session;
  /** Returns a view with another freshness. It shares this client's session and closed state. */
  withFreshness(freshness: Freshness): Client;
  /** Runs `body` in a transaction and commits. After a conflict it runs `body` again. */
  runTransaction<T>(body: TransactionBody<T>, mode?: libsql.TransactionMode): Promise<T>;
}

class SessionClient implements Client {
  readonly protocol = "http";
  private readonly hint: string;

  constructor(
    readonly session: Session,
    private readonly retryingClient: libsql.Client,
    // Never retries: a refusal rolls the transaction back, so a repeated statement is outside it.
    private readonly transactionClient: libsql.Client,
    private readonly retryTimeoutMs: number,
    freshness: Freshness,
  ) {
    this.hint = formatFreshnessHint(freshness);
  }

  withFreshness(freshness: Freshness): Client {
    const { session, retryingClient, transactionClient, retryTimeoutMs } = this;
    return new SessionClient(session, retryingClient, transactionClient, retryTimeoutMs, freshness);
  }

  async execute(statement: libsql.InStatement, args?: libsql.InArgs) {
    return this.retryingClient.execute(
      this.prependHint(typeof statement === "string" ? [statement, args] : statement),
    );
  }

  async batch(statements: BatchStatement[], mode?: libsql.TransactionMode) {
    return this.retryingClient.batch(statements.map(this.prependHint), mode);
  }

  async migrate(statements: libsql.InStatement[]) {
    return this.retryingClient.migrate(statements.map(this.prependHint));
  }

  executeMultiple(sql: string) {
    return this.retryingClient.executeMultiple(this.hint + sql);
  }

  transaction(mode: libsql.TransactionMode = "write") {
    return this.transactionClient.transaction(mode);
  }

  runTransaction<T>(body: TransactionBody<T>, mode?: libsql.TransactionMode) {
    return runWithConflictRetries(() => this.transaction(mode), body, this.retryTimeoutMs);
  }

  sync() {
    return this.retryingClient.sync();
  }

  reconnect() {
    this.retryingClient.reconnect();
    this.transactionClient.reconnect();
  }

  close() {
    this.retryingClient.close();
    this.transactionClient.close();
  }

  get closed() {
    return this.retryingClient.closed;
  }

  private readonly prependHint = (statement: BatchStatement): libsql.InStatement => {
    if (typeof statement === "string") return this.hint + statement;
    const [sql, args] = Array.isArray(statement) ? statement : [statement.sql, statement.args];
    return { sql: this.hint + sql, args };
  };
}

type BatchStatement = libsql.InStatement | [string, libsql.InArgs?];

function isFirstOfStream(body: string): boolean {
  return !(JSON.parse(body) as { baton?: string | null }).baton;
}

/** Creates a client for one session on the database at `config.url`. */
export function createClient(config: Config): Client {
  const { freshness = "linearizable", retryTimeoutMs = 10_000, sessionToken } = config;
  if (typeof retryTimeoutMs !== "number" || !(retryTimeoutMs >= 0)) {
    throw new RangeError(`retryTimeoutMs must be a non-negative number, got ${retryTimeoutMs}`);
  }
  const session = new Session();
  if (sessionToken) session.importToken(sessionToken);

  // @libsql/client drops the last path segment unless a slash follows it.
  const url = new URL(config.url);
  if (!url.pathname.endsWith("/")) url.pathname += "/";
  const openClient = (fetch: Fetch) => libsql.createClient({ ...config, url: url.href, fetch });

  const sendRequest = addRequestTime(addOutcomeCheck(config.fetch ?? fetch));
  const retryingClient: libsql.Client = openClient(
    addRetries(
      addSessionTracking(sendRequest, session),
      retryTimeoutMs,
      () => retryingClient.closed,
    ),
  );
  const transactionClient = openClient(async (request) => {
    request.headers.set("Wakedb-Max-Staleness-Ms", "0");
    const body = await request.text();
    // A transaction keeps the snapshot of its first request, which a later token could exceed.
    const sendTransactionRequest = addSessionTracking(sendRequest, session, isFirstOfStream(body));
    return sendTransactionRequest(new Request(request, { body }));
  });
  return new SessionClient(session, retryingClient, transactionClient, retryTimeoutMs, freshness);
}
