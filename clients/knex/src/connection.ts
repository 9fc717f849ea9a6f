import * as hrana from "@libsql/hrana-client";
import { decodeInteger, decodeRows, encodeValue, type Row } from "./values.js";

/** As in the package sqlite3, `this` has the counts of a successful statement. */
type Callback = (
  this: { lastID: number | bigint; changes: number } | undefined,
  error: unknown,
  rows?: Row[],
) => void;

/** The package sqlite3 takes values as one array, as one object of names, or as arguments. */
function createStatement(sql: string, values: unknown[]): hrana.Stmt {
  const statement = new hrana.Stmt(sql);
  const [first] = values;
  if (values.length === 1 && first && Object.getPrototypeOf(first) === Object.prototype) {
    for (const [name, value] of Object.entries(first)) statement.bindName(name, encodeValue(value));
    return statement;
  }
  const isList = values.length === 1 && (first === undefined || Array.isArray(first));
  return statement.bindIndexes(
    Array.from(isList ? ((first ?? []) as unknown[]) : values, encodeValue),
  );
}

/** One stream, with the methods of the package sqlite3 that Knex and `pool.afterCreate` use. */
export class Connection {
  /** If set, the pool replaces the connection and logs this value. */
  __knex__disposed?: unknown;
  private readonly client: hrana.Client;
  private readonly stream: hrana.Stream;

  constructor(url: string) {
    const { hranaHttpUrl, hranaWsUrl, authToken } = hrana.parseLibsqlUrl(url);
    this.client = hranaHttpUrl
      ? hrana.openHttp(hranaHttpUrl, authToken)
      : hrana.openWs(hranaWsUrl ?? url, authToken);
    this.stream = this.client.openStream();
    this.stream.intMode = "bigint";
  }

  isClosed(): boolean {
    // A client whose WebSocket has closed leaves its streams open.
    return this.client.closed || this.stream.closed;
  }

  all(sql: string, ...args: unknown[]): void {
    const callback = typeof args.at(-1) === "function" ? (args.pop() as Callback) : undefined;
    this.executeStatement(sql, args).then(
      ({ counts, rows }) => callback?.call(counts, null, rows),
      (error: unknown) => this.reportError(error, callback),
    );
  }

  run(sql: string, ...args: unknown[]): void {
    this.all(sql, ...args);
  }

  exec(sql: string, callback?: Callback): void {
    this.executeScript(sql).then(
      () => callback?.call(undefined, null),
      (error: unknown) => this.reportError(error, callback),
    );
  }

  close(callback?: (error: null) => void): void {
    this.client.close();
    callback?.(null);
  }

  // These turn the exception of a closed stream into a rejection.
  private async executeStatement(sql: string, values: unknown[]) {
    const result = await this.stream.query(createStatement(sql, values));
    const lastID = decodeInteger(result.lastInsertRowid ?? 0n);
    return { counts: { lastID, changes: result.affectedRowCount }, rows: decodeRows(result) };
  }

  private async executeScript(sql: string) {
    await this.client.getVersion();
    await this.stream.sequence(sql);
  }

  private reportError(error: unknown, callback: Callback | undefined): void {
    if (callback) callback.call(undefined, error);
    else this.__knex__disposed = error;
  }
}
