import { LibsqlError, type Transaction } from "@libsql/client/http";

export type TransactionBody<T> = (transaction: Transaction) => Promise<T>;

const MAX_BACKOFF_MS = 200;

/** An ORM wraps the driver's error as the cause of its own. */
function isConflict(error: unknown): boolean {
  if (error instanceof LibsqlError && error.code === "SQLITE_BUSY_SNAPSHOT") return true;
  return error instanceof Error && isConflict(error.cause);
}

/** Starts no attempt later than `timeoutMs` after the first. */
export async function runWithConflictRetries<T>(
  beginTransaction: () => Promise<Transaction>,
  body: TransactionBody<T>,
  timeoutMs: number,
): Promise<T> {
  const deadline = performance.now() + timeoutMs;
  for (let attemptIndex = 0; ; attemptIndex++) {
    const transaction = await beginTransaction();
    const delayMs = Math.random() * Math.min(2 ** attemptIndex, MAX_BACKOFF_MS);
    try {
      const result = await body(transaction);
      await transaction.commit();
      return result;
    } catch (error) {
      if (!isConflict(error) || performance.now() + delayMs >= deadline) throw error;
    } finally {
      transaction.close();
    }
    await new Promise((resolve) => setTimeout(resolve, delayMs));
  }
}
