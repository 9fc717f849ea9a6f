import type * as hrana from "@libsql/hrana-client";

export type Row = Record<string, unknown>;

/** No request was sent, so the connection and its transaction continue. */
export class InvalidValueError extends TypeError {}

/** Knex binds `undefined` for a key that one row of a multi-row insert lacks. */
export function encodeValue(value: unknown): hrana.InValue {
  if (value === undefined || Number.isNaN(value)) return null;
  // The Hrana client sends every number as a float, which a text column stores as "5.0".
  if (Number.isSafeInteger(value)) return BigInt(value as number);
  if (
    typeof value === "function" ||
    typeof value === "symbol" ||
    (typeof value === "number" && !Number.isFinite(value)) ||
    (typeof value === "bigint" && BigInt.asIntN(64, value) !== value)
  ) {
    throw new InvalidValueError(`cannot bind the ${typeof value} ${String(value)}`);
  }
  return value as hrana.InValue;
}

/** Returns a bigint only if a number would be inexact. */
export function decodeInteger(value: bigint): number | bigint {
  return Number.isSafeInteger(Number(value)) ? Number(value) : value;
}

function decodeValue(value: hrana.Value): unknown {
  if (typeof value === "bigint") return decodeInteger(value);
  return value instanceof ArrayBuffer ? Buffer.from(value) : value;
}

/**
 * Returns plain objects, in which the last column of a name wins. The Hrana client's rows are
 * array-like, so they cannot have a column such as "length".
 */
export function decodeRows({ columnNames, rows }: hrana.RowsResult): Row[] {
  return rows.map((row) =>
    Object.fromEntries(columnNames.map((name, index) => [name ?? "", decodeValue(row[index])])),
  );
}
