import LibsqlDatabase from "libsql";
import { endsWithRollback, rewriteLimitClauses } from "./sql-text.js";

/**
 * libsql keeps its stream after a ROLLBACK that has reached no node, so its later statements would
 * run inside the abandoned transaction. This class repeats that ROLLBACK before them.
 */
class Database extends LibsqlDatabase {
  // The constructor returns a proxy, through which # members are not accessible.
  private needsRollback = false;
  private readonly isRemote: boolean;

  constructor(path: string, options?: LibsqlDatabase.Options & { authToken?: string }) {
    super(path, options);
    this.isRemote = /^(libsql|https?):\/\//.test(path);
    // The abandoned transaction ends before the next statement, so a caller must not join it. The
    // driver's `inTransaction` is not configurable.
    return new Proxy(this, {
      get: (target, name, receiver): unknown =>
        name === "inTransaction" && target.needsRollback
          ? false
          : Reflect.get(target, name, receiver),
    });
  }

  override exec(sql: string): this {
    this.sendRequest(sql, () => super.exec(this.rewriteSql(sql)));
    return this;
  }

  // eslint-disable-next-line @typescript-eslint/no-empty-object-type -- The base class has this type.
  override prepare<Parameters extends unknown[] | {} = unknown[]>(
    sql: string,
  ): LibsqlDatabase.Statement<Parameters> {
    const statement = this.sendRequest(sql, () => super.prepare<Parameters>(this.rewriteSql(sql)));
    // all() calls iterate().
    for (const name of ["run", "get", "iterate"] as const) {
      const method = statement[name].bind(statement) as (...args: unknown[]) => unknown;
      Object.defineProperty(statement, name, {
        value: (...args: unknown[]) => this.sendRequest(sql, () => method(...args)),
        configurable: true,
        writable: true,
      });
    }
    return statement;
  }

  /** The driver changes no SQL of a local database, and binds its parameters by their names. */
  private rewriteSql(sql: string): string {
    return this.isRemote ? rewriteLimitClauses(sql) : sql;
  }

  private sendRequest<Result>(sql: string, send: () => Result): Result {
    // The application can repeat its ROLLBACK itself.
    if (this.needsRollback && !/^\s*ROLLBACK[\s;]*$/i.test(sql)) this.finishRollback();
    try {
      return send();
    } catch (error) {
      this.needsRollback ||= this.inTransaction && endsWithRollback(sql);
      throw error;
    }
  }

  /** Throws unless the stream has no transaction afterwards. */
  private finishRollback(): void {
    try {
      super.exec("ROLLBACK");
    } catch (error) {
      // The driver gives a remote error no code.
      if (!String(error).includes("no transaction is active")) throw error;
    }
    this.needsRollback = false;
  }
}

export = Database;
