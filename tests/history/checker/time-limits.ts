// Decides whether a delay, or the expiry of a restore target, is within docs/limits.md.

import type { HistoryEvent, Operation, Stall } from "../history.js";
import type { Observation } from "./timeline.js";

/** Twice `request_timeout` (across a hand-off), `commit_timeout`, and 5 s to find a stream's node. */
export const MAX_RESPONSE_TIME_MS = 45_000;
/** The resolution of the store's Date header. */
const STORE_CLOCK_RESOLUTION_MS = 1000;

export const DEFAULT_RETENTION_PERIOD_S = 86_400;

export interface Retention {
  periodMs: number;
  /** From this time on wall clocks are wrong, so any target can expire. */
  clockJumpTime?: number;
}

/** Returns the intervals of the history's stalls, ordered by their start. */
export function listStalls(events: HistoryEvent[]): Stall["interval"][] {
  return events
    .flatMap((event) => (event.type === "stall" ? [event.interval] : []))
    .sort(([left], [right]) => left - right);
}

/** Returns the duration of `operation` without `stalls`, or 0 unless it is one SQL request. */
export function getResponseTimeMs(operation: Operation, stalls: Stall["interval"][]): number {
  const { start, end } = operation;
  if (!isOneSqlRequest(operation)) return 0;
  let stalledMs = 0;
  let countedUntil = start;
  for (const [stallStart, stallEnd] of stalls) {
    stalledMs += Math.max(0, Math.min(stallEnd, end) - Math.max(stallStart, countedUntil));
    countedUntil = Math.max(countedUntil, stallEnd);
  }
  return end - start - stalledMs;
}

function isOneSqlRequest(operation: Operation): boolean {
  if (operation.type !== "read" && operation.type !== "write") return false;
  if (operation.type === "write" && operation.form === "interactive") return false;
  return ["pipeline", "cursor", "websocket"].includes(operation.source);
}

/** Whether `operation` is a fork whose token can have been replaced a retention period earlier. */
export function mayHaveExpired(
  operation: Operation,
  observations: Observation[],
  { periodMs, clockJumpTime = Infinity }: Retention,
): boolean {
  const { token, end } = operation;
  if (operation.type !== "read" || operation.source !== "fork" || !token) return false;
  // The commit that replaced the token follows every write that the token includes.
  const earliestReplacementTime = observations
    .filter((write) => write.type === "write" && write.token && write.token <= token)
    .reduce((latest, { start }) => Math.max(latest, start), -Infinity);
  return (
    end >= Math.min(clockJumpTime, earliestReplacementTime + periodMs - STORE_CLOCK_RESOLUTION_MS)
  );
}
