import * as hrana from "@libsql/hrana-client";

/** As in the package sqlite3, `this` has the counts of a successful statement. */
type Callback = (
  this: { lastID: number; changes: number } | undefined,
  error: unknown,
  rows?: hrana.Row[],
) => void;
type Arguments = [callback?: Callback] | [values: hrana.InValue[] | undefined, callback?: Callback];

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
  }

  isClosed(): boolean {
    return this.stream.closed;
  }

  all(sql: string, ...args: Arguments): void {
    const values = Array.isArray(args[0]) ? args[0] : [];
    const callback = typeof args[0] === "function" ? args[0] : args[1];
    this.executeStatement(sql, values).then(
      ({ lastInsertRowid, affectedRowCount: changes, rows }) =>
        callback?.call({ lastID: Number(lastInsertRowid), changes }, null, rows),
      (error: unknown) => this.reportError(error, callback),
    );
  }

  run(sql: string, ...args: Arguments): void {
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
  private async executeStatement(sql: string, values: hrana.InValue[]) {
    return await this.stream.query([sql, values]);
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
