// The record that the workload writes and the checker reads: one JSON event per line.
// Times are milliseconds on the workload's monotonic clock.

/** docs/guarantees.md defines each. */
export type Guarantee =
  | "durability"
  | "single-writer"
  | "prefix"
  | "atomicity"
  | "snapshot"
  | "serializability"
  | "linearizability"
  | "bounded-staleness"
  | "min-token"
  | "token-order"
  | "session"
  | "no-effect"
  | "at-most-once"
  | "existence"
  | "error-contract"
  | "copy-freshness"
  | "integrity"
  | "lifecycle"
  | "revocation"
  | "authorization"
  | "progress";

export type Transport = "pipeline" | "cursor" | "websocket";

export const DRIVER_NAMES = [
  "libsql",
  "@tursodatabase/serverless",
  "@libsql/client/http",
  "@libsql/client/ws",
  "@wakedb/client",
] as const;

export type DriverName = (typeof DRIVER_NAMES)[number];

export interface RequestError {
  /** The HTTP status. Absent for a Hrana error and for a broken connection. */
  status?: number;
  code: string;
  message: string;
  retryAfter?: string;
}

/** Codes of the errors that the workload itself reports. */
export const CONNECTION_FAILED = "CONNECTION_FAILED";
export const NO_RESPONSE = "NO_RESPONSE";
export const EMPTY_RESULT = "EMPTY_RESULT";

/** Every write appends its id to the database's log, so a state is a list of write ids. */
export interface State {
  length: number;
  /** The ids folded with `extendHash`, which identifies their order. */
  hash: number;
  /** The sum of the ids, which each transaction maintains in another table. */
  total?: number;
  /** The hash stored in an earlier log row, usually on a page that is not cached. */
  sample?: { length: number; hash: number };
}

export const HASH_MULTIPLIER = 48271;
export const HASH_MODULUS = 137438953447; // The largest prime below 2^37: products fit a double.

export function extendHash(hash: number, writeId: number): number {
  return (hash * HASH_MULTIPLIER + writeId) % HASH_MODULUS;
}

export interface Freshness {
  maxStalenessMs?: number;
  minToken?: string;
}

interface OperationFields {
  database: string;
  node: string;
  /** Taken before the first byte is sent. */
  start: number;
  /** Taken after the last byte is received. */
  end: number;
  /** The streams, connections and token chains that the operation belongs to. */
  sessions?: string[];
  state?: State;
  token?: string;
  /** A later statement of the same request produced `token`, which thus does not name `state`. */
  isIntermediate?: boolean;
  servedBy?: string;
  /** The program behind the source "driver", if it runs an application. */
  driver?: DriverName | "shell";
  error?: RequestError;
}

/** It is acknowledged if it has a `state`, which is the state that it produced. */
export interface Write extends OperationFields {
  type: "write";
  /** A driver reports neither `token` nor `servedBy`. */
  source: Transport | "driver";
  form: "autocommit" | "batch" | "interactive";
  writeId: number;
  /** False if nothing that could commit it to `database` was sent or executed. */
  isCommitAttempted: boolean;
}

export interface Read extends OperationFields, Freshness {
  type: "read";
  /** A fork that has a `token` was requested at that token. */
  source: Transport | "driver" | "fork" | "export";
  hintCarrier?: "header" | "comment";
  /** The `State.length` that a write earlier in the same request produced. */
  ownWriteLength?: number;
  /** Reads of one transaction or one fork share this id, and must return the same state. */
  snapshot?: string;
  /** The result of `PRAGMA integrity_check` on an exported file. */
  integrity?: string;
}

export interface Administration extends OperationFields {
  type: "sleep" | "move" | "verify";
}

/** A statement that rewrites pages or changes the schema, and keeps the `State`. */
export interface Maintenance extends OperationFields {
  type: "maintenance";
  sql: string;
}

export type Operation = Write | Read | Administration | Maintenance;

/** A request and response of a client that has its own model. It explains an `Assertion`. */
export interface Exchange {
  type: "exchange";
  database: string;
  details: object;
}

/** Such a client's comparison of a response with its model. */
export interface Assertion extends Omit<Exchange, "type"> {
  type: "assertion";
  guarantee: Guarantee;
  name: string;
  isPassed: boolean;
}

/** Whether `node` served a write and a read of `database` after the faults ended. */
export interface Recovery {
  type: "recovery";
  database: string;
  node: string;
  isRecovered: boolean;
}

/** The log in the database's last export, which follows all other operations. */
export interface FinalLog {
  type: "final";
  database: string;
  writeIds: number[];
}

/** A slow health check. The node was paused, or it or the workload had no CPU time. */
export interface Stall {
  type: "stall";
  node: string;
  interval: [start: number, end: number];
}

/** A statement on a table of cells. `sum` and `count` cover the keys from `key` to `lastKey`. */
export type CellStep =
  | { kind: "read"; key: number; lastKey: number; count: number; sum: number }
  | { kind: "put"; key: number; value: number }
  | { kind: "delete"; key: number };

/** An interactive transaction on those cells, with the steps that were answered. */
export interface CellTransaction {
  type: "transaction";
  database: string;
  id: number;
  begin: string;
  steps: CellStep[];
  /** Whether a replica answered its first request. */
  isOnReplica?: boolean;
  /** A transaction without a write counts as rolled back. */
  outcome: "committed" | "rolled back" | "conflict" | "unknown";
}

/** The ids of the database's committed `CellTransaction`s, in commit order. */
export interface CommitOrder {
  type: "commit-order";
  database: string;
  ids: number[];
}

export type HistoryEvent =
  Operation | Exchange | Assertion | Recovery | FinalLog | Stall | CellTransaction | CommitOrder;

export function isOperation(event: HistoryEvent): event is Operation {
  return "start" in event;
}

export function isLinearizable(freshness: Freshness): boolean {
  return freshness.maxStalenessMs === undefined && freshness.minToken === undefined;
}
