import * as serverless from "@tursodatabase/serverless";
import { CheckedSession, requireCompleteCursors } from "./session.js";
import { StatementQueue } from "./statement-queue.js";

export { DatabaseError, TimeoutError } from "@tursodatabase/serverless";
export type { Config, Statement, Transaction } from "@tursodatabase/serverless";

/** The private fields of the driver's classes. The package depends on one exact version of it. */
interface DriverFields {
  session: serverless.Session;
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
    const transaction = super.transactionAsync((handle, ...args: unknown[]) => {
      requireCompleteCursors((handle as unknown as DriverFields).session);
      return body(handle, ...args) as unknown;
    }) as Record<string, (...args: unknown[]) => Promise<unknown>>;
    const variants = Object.fromEntries(
      ["default", "deferred", "concurrent", "immediate", "exclusive"].map((mode) => [
        mode,
        (...args: unknown[]) =>
          transaction[mode](...args).finally(() => this.#session.recordOutsideCommit()),
      ]),
    );
    for (const variant of Object.values(variants))
      Object.assign(variant, variants, { database: this });
    return variants.default;
  }
}

export function connect(config: serverless.Config): Connection {
  return new Connection(config);
}
