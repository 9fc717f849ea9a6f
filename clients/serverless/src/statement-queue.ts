import { DatabaseError } from "@tursodatabase/serverless";

/** Replaces the lock under which a connection of the driver runs one statement at a time. */
export class StatementQueue {
  #isLocked = false;
  readonly #waiters: { resolve: () => void; reject: (error: Error) => void }[] = [];

  async acquire(): Promise<void> {
    if (this.#isLocked)
      return new Promise((resolve, reject) => this.#waiters.push({ resolve, reject }));
    this.#isLocked = true;
  }

  release(): void {
    const waiter = this.#waiters.shift();
    if (waiter) waiter.resolve();
    else this.#isLocked = false;
  }

  /** Fails the statements that were sent before their caller could see the error `cause`. */
  rejectWaiters(cause: Error): void {
    const message = `the statement was not run, because the transaction before it failed: ${cause.message}`;
    for (const { reject } of this.#waiters.splice(0))
      reject(new DatabaseError(message, "SQLITE_ABORT", undefined, cause));
  }
}
