import type { Knex } from "knex";
import SqliteTransaction from "knex/lib/dialects/sqlite3/execution/sqlite-transaction.js";
import SqliteClient from "knex/lib/dialects/sqlite3/index.js";
import { Connection } from "./connection.js";
import { OptionalResult } from "./optional-result.js";
import { InvalidValueError } from "./values.js";

/** Knex's own commit() resolves after a failure, which only `executionPromise` reports. */
class CheckedTransaction extends SqliteTransaction {
  override commit(connection: unknown, value: unknown): Promise<unknown> {
    return this.checkOutcome(super.commit(connection, value));
  }

  /** The commit() of a nested transaction. */
  override release(connection: unknown, value: unknown): Promise<unknown> {
    return this.checkOutcome(super.release(connection, value));
  }

  private checkOutcome(query: Promise<unknown>): Promise<unknown> {
    return OptionalResult.wrapPromise(query.then(() => this.transactor.executionPromise));
  }
}

/** After any other error, the stream is closed or requires a ROLLBACK. */
function isSqlError(error: unknown): boolean {
  return /^(SQL|ARGS_INVALID$)/.test((error as { code?: string }).code ?? "");
}

export class WakedbClient extends SqliteClient {
  /** Knex would otherwise load the package sqlite3. */
  override _driver(): unknown {
    return Connection;
  }

  override acquireRawConnection(): Promise<Connection> {
    const { filename } = this.connectionSettings as { filename: string };
    return Promise.resolve(new Connection(filename));
  }

  /** A draining node closes its idle WebSockets. */
  override validateConnection(connection: Connection): Promise<boolean> {
    return Promise.resolve(!connection.isClosed());
  }

  override transaction(container: unknown, config: unknown, outer: unknown): Knex.Transaction {
    return new CheckedTransaction(this, container, config, outer) as unknown as Knex.Transaction;
  }

  override async _query(connection: Connection, query: { sql: string }) {
    try {
      return await super._query(connection, query);
    } catch (error) {
      if (error instanceof InvalidValueError) throw error;
      if (!isSqlError(error)) {
        connection.__knex__disposed = error;
      } else if (query.sql === "COMMIT;") {
        // Knex sends no ROLLBACK, although a deferred constraint leaves the write lock held.
        await super._query(connection, { sql: "ROLLBACK" }).catch(() => {
          connection.__knex__disposed = error;
        });
      }
      throw error;
    }
  }
}
