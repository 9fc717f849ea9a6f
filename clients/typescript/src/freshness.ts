import type { Fetch } from "./retry.js";

/**
 * What a read includes besides everything that its session has read or written:
 * - `"linearizable"`: every write acknowledged before the read arrived.
 * - `{ maxStalenessMs: N }`: every write acknowledged more than N ms before it arrived.
 * - `"session"`: possibly nothing else.
 */
export type Freshness = "linearizable" | "session" | { maxStalenessMs: number };

/** Returns the SQL prefix that requests `freshness`. Unlike a header, it can differ per query. */
export function formatFreshnessHint(freshness: Freshness): string {
  if (freshness === "session") return "";
  // A token without a time bound permits stale reads, so "linearizable" has to be explicit.
  const maxStalenessMs = freshness === "linearizable" ? 0 : freshness.maxStalenessMs;
  if (!Number.isSafeInteger(maxStalenessMs) || maxStalenessMs < 0) {
    throw new RangeError(
      'freshness must be "linearizable", "session" or { maxStalenessMs: non-negative integer }, ' +
        `got ${JSON.stringify(freshness)}`,
    );
  }
  return `/*+ max_staleness_ms=${maxStalenessMs} */ `;
}

/**
 * Wraps `sendRequest` so that requests carry the current time. A node whose own clocks have missed a
 * pause then proves its freshness again, instead of answering from an outdated state.
 */
export function addRequestTime(sendRequest: Fetch): Fetch {
  return (request) => {
    request.headers.set("Wakedb-Request-Time-Ms", String(Date.now()));
    return sendRequest(request);
  };
}
