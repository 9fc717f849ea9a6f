import { CONNECTION_FAILED, EMPTY_RESULT, type RequestError } from "../history.js";

/**
 * - refused: the request had no effect.
 * - unknown: a write may have committed.
 * - missing: the database or its contents appeared not to exist.
 * - unexpected: no fault permits this answer to a valid request.
 */
export type ErrorClass = "refused" | "unknown" | "missing" | "unexpected";

const CLASS_BY_STATUS = new Map<number | undefined, ErrorClass>([
  [404, "missing"],
  [429, "refused"],
  [503, "refused"],
  [504, "unknown"],
]);

const CLASS_BY_CODE = new Map<string, ErrorClass>([
  [CONNECTION_FAILED, "unknown"],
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
  // Retention is measured on wall clocks, so a clock jump can end it for a recent token.
  if (status === 400 && /retention|retained/.test(message)) return "refused";
  return CLASS_BY_STATUS.get(status) ?? CLASS_BY_CODE.get(code) ?? "unexpected";
}
