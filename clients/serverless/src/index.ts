import * as serverless from "@tursodatabase/serverless";
import { CheckedSession } from "./session.js";
import { StatementQueue } from "./statement-queue.js";

export { DatabaseError, TimeoutError } from "@tursodatabase/serverless";
export type { Config, Statement, Transaction } from "@tursodatabase/serverless";

/** The private fields of the driver's classes. The package depends on one exact version of it. */
interface DriverFields {
  config: serverless.Config;
  isOpen: boolean;
  defaultSafeIntegerMode: boolean;
  execLock: StatementQueue;
}

type TransactionBody = Parameters<serverless.Connection["transactionAsync"]>[0];
type TransactionFunction = ReturnType<serverless.Connection["transactionAsync"]>;

export class Connection extends serverless.Connection {
  #session: CheckedSession;

  constructor(config: serverless.Config) {
    super(config);
    const queue = new StatementQueue();
    (this as unknown as DriverFields).execLock = queue;
    this.#session = new CheckedSession(config, queue);
    Object.defineProperty(this, "session", {
      get: () => this.#session,
      // reconnect() assigns one of the driver's sessions.
      set: () => {
        this.#session = new CheckedSession(config, queue);
        this.#session.recordOutsideCommit();
      },
    });
  }

  override transactionAsync(body: TransactionBody): TransactionFunction {
    // The driver rejects an invalid `body`.
    super.transactionAsync(body);
    const variants = Object.fromEntries(
      ["default", "deferred", "concurrent", "immediate", "exclusive"].map((mode) => [
        mode,
        (...args: unknown[]) =>
          this.#runTransaction(mode === "default" ? "" : mode.toUpperCase(), body, args),
      ]),
    );
    for (const variant of Object.values(variants))
      Object.assign(variant, variants, { database: this });
    return variants.default;
  }

  /** The driver's own transaction would begin on a session that has none of the corrections. */
  async #runTransaction(mode: string, body: TransactionBody, args: unknown[]): Promise<unknown> {
    const { config, isOpen, defaultSafeIntegerMode } = this as unknown as DriverFields;
    if (!isOpen) throw new TypeError("The database connection is not open");
    const session = new CheckedSession(config);
    // A concurrent transaction with a staleness bound takes its snapshot from a replica.
    session.recordOutsideCommit();
    const transaction = new serverless.Transaction(session, defaultSafeIntegerMode);
    try {
      await transaction.exec(`BEGIN ${mode}`);
      try {
        const result: unknown = await body(transaction, ...args);
        await transaction.exec("COMMIT");
        return result;
      } catch (error) {
        await transaction.exec("ROLLBACK").catch(() => {});
        throw error;
      } finally {
        // A failed transaction can also have read a newer state than the connection's stream.
        this.#session.recordOutsideCommit();
      }
    } finally {
      transaction.finish();
      await session.close();
    }
  }
}

export function connect(config: serverless.Config): Connection {
  return new Connection(config);
}
