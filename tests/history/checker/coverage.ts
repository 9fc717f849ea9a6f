// A history without violations proves little unless it contains each kind of operation.

import {
  DRIVER_NAMES,
  type HistoryEvent,
  isLinearizable,
  isOperation,
  type Operation,
} from "../history.js";
import { classifyError } from "./errors.js";

const TRANSPORTS = ["pipeline", "cursor", "websocket"];

/** The counters that must be positive, by feature. */
export const REQUIRED_COUNTERS: Record<string, string[]> = {
  sql: [
    ...TRANSPORTS.flatMap((transport) => [
      ...["autocommit", "batch", "interactive"].map((form) => `write ${transport} ${form}`),
      `read ${transport} linearizable`,
      `read ${transport} transaction`,
    ]),
    "recovery",
  ],
  replicas: [
    ...["staleness", "token"].flatMap((hint) => [
      ...TRANSPORTS.map((transport) => `replica ${transport} ${hint} comment`),
      `replica pipeline ${hint} header`,
      `replica cursor ${hint} header`,
    ]),
    "replica token chain",
  ],
  administration: ["sleep", "move", "verify", "fork", "fork at token", "export"],
  faults: ["write refused", "write unknown"],
};

/** The same for the clients that a flag of the workload adds. */
const OPTIONAL_COUNTERS: Record<string, string[]> = {
  sessions: ["write driver interactive"],
  drivers: [
    ...DRIVER_NAMES.flatMap((name) =>
      ["read", "autocommit", "interactive"].map((form) => `driver ${name} ${form}`),
    ),
    "driver shell interactive",
  ],
  irregular: [
    "assertion a large cursor result is complete",
    "assertion a large websocket result is complete",
    "assertion a stream keeps its state",
  ],
  transactions: [
    "transaction BEGIN committed",
    "transaction BEGIN IMMEDIATE committed",
    "transaction BEGIN CONCURRENT committed",
    "transaction BEGIN CONCURRENT conflict",
    "transaction BEGIN CONCURRENT committed from replica",
  ],
  lifecycle: ["assertion a purge is final"],
};

function listCounters(operation: Operation): string[] {
  const { type, error } = operation;
  if (error)
    return [`${type} ${classifyError(error)}`, `error ${error.status ?? "-"} ${error.code}`];
  if (operation.driver && operation.state)
    return [`driver ${operation.driver} ${type === "write" ? operation.form : type}`];
  if (type === "write") {
    return [operation.state ? `write ${operation.source} ${operation.form}` : "write rolled back"];
  }
  if (type === "maintenance") return [`maintenance ${operation.sql.split(" ", 2).join(" ")}`];
  if (type !== "read") return [type];
  const { source, servedBy, hintCarrier = "" } = operation;
  if (source === "fork" && operation.token) return ["fork at token"];
  if (source === "fork" || source === "export") return [source];
  if (operation.snapshot) return [`read ${source} transaction`];
  if (isLinearizable(operation)) return [`read ${source} linearizable`];
  if (!servedBy?.includes("role=replica")) return [`read ${source} with hint on primary`];
  if (operation.sessions?.some((session) => session.startsWith("chain")))
    return ["replica token chain"];
  return [`replica ${source} ${operation.minToken ? "token" : "staleness"} ${hintCarrier}`];
}

function getEventName(event: HistoryEvent): string {
  if (event.type === "transaction")
    return `transaction ${event.begin} ${event.outcome}${event.isOnReplica ? " from replica" : ""}`;
  return event.type === "assertion" ? `assertion ${event.name}` : event.type;
}

export function countCoverage(events: HistoryEvent[]): Map<string, number> {
  const counters = new Map<string, number>();
  for (const event of events) {
    for (const name of isOperation(event) ? listCounters(event) : [getEventName(event)]) {
      counters.set(name, (counters.get(name) ?? 0) + 1);
    }
  }
  return counters;
}

export function findMissingCoverage(counters: Map<string, number>, features: string[]): string[] {
  return features.flatMap((feature) => {
    const names = REQUIRED_COUNTERS[feature] ?? OPTIONAL_COUNTERS[feature];
    if (!names) throw new Error(`unknown feature ${feature}`);
    return names.filter((name) => !counters.has(name));
  });
}
