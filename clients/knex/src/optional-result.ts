import { promiseHooks } from "node:v8";

function ignoreError(): void {}

/**
 * A promise whose error is also reported elsewhere, so that a caller may drop it. Handlers and
 * `await` receive the error as usual. It is not an unhandled rejection of this promise, nor of one
 * that adopts it, such as the result of `query.then(trx.commit, trx.rollback)`.
 */
export class OptionalResult<T> extends Promise<T> {
  static override get [Symbol.species]() {
    return Promise;
  }

  static wrapPromise<T>(promise: Promise<T>): Promise<T> {
    const result = new OptionalResult<T>((resolve) => resolve(promise));
    result.catch(ignoreError);
    return result;
  }

  override then<Fulfilled = T, Rejected = never>(
    onFulfilled?: ((value: T) => Fulfilled | PromiseLike<Fulfilled>) | null,
    onRejected?: ((error: unknown) => Rejected | PromiseLike<Rejected>) | null,
  ): Promise<Fulfilled | Rejected> {
    if (!onRejected) return super.then(onFulfilled);
    return super.then(onFulfilled, (error) => {
      // An adopting promise passes only its resolving functions. The hook reveals the promise.
      const settledPromises: Promise<unknown>[] = [];
      const removeHook = promiseHooks.onSettled((promise) => settledPromises.push(promise));
      try {
        return onRejected(error);
      } finally {
        (removeHook as () => void)();
        for (const promise of settledPromises) promise.catch(ignoreError);
      }
    });
  }
}
