import { CONNECTION_FAILED, EMPTY_RESULT, NO_RESPONSE, type RequestError } from "../history.js";

/**
 * - refused: the request had no effect.
 * - unknown: a write may have committed.
 * - missing: the database or its contents appeared not to exist.
 * - unanswered: the client's timeout elapsed, which no fault permits.
 * - expired: a restore target is said to be outside the retention period.
 * - unexpected: no fault permits this answer to a valid request.
 */
export type ErrorClass =
  "refused" | "unknown" | "missing" | "unanswered" | "expired" | "unexpected";

const CLASS_BY_STATUS = new Map<number | undefined, ErrorClass>([
  [404, "missing"],
  [429, "refused"],
  [503, "refused"],
  [504, "unknown"],
]);

const CLASS_BY_CODE = new Map<string, ErrorClass>([
  [CONNECTION_FAILED, "unknown"],
  [NO_RESPONSE, "unanswered"],
  [EMPTY_RESULT, "missing"],
  ["NOT_FOUND", "missing"],
  ["OUTCOME_UNKNOWN", "unknown"],
  ["UNAVAILABLE", "refused"],
  ["OVERLOADED", "refused"],
  ["TIMEOUT", "refused"],
  ["FENCED", "refused"],
  ["STREAM_EXPIRED", "refused"],
  ["SQLITE_BUSY_SNAPSHOT", "refused"],
]);

export function classifyError({ status, code, message }: RequestError): ErrorClass {
  if (message.includes("no such table")) return "missing";
  if (status === 400 && message.includes("outside the retention period")) return "expired";
  return CLASS_BY_STATUS.get(status) ?? CLASS_BY_CODE.get(code) ?? "unexpected";
}

/** Whether a fault can give `error` to a valid request. */
export function isFaultError(error: RequestError | undefined): boolean {
  return error !== undefined && ["refused", "unknown"].includes(classifyError(error));
}
