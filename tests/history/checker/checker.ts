// Checks a history against the guarantees. The final log gives the order of all writes, and every
// answer names a position in it, so no search is needed and each check is exact.

import {
  extendHash,
  type Guarantee,
  type HistoryEvent,
  isLinearizable,
  isOperation,
  type Operation,
  type State,
  type Write,
} from "../history.js";
import { classifyError } from "./errors.js";
import { checkTransactions } from "./serializability.js";
import {
  getResponseTimeMs,
  listStalls,
  MAX_RESPONSE_TIME_MS,
  mayHaveExpired,
  type Retention,
} from "./time-limits.js";
import { groupByKeys, type Observation, Timeline } from "./timeline.js";

export interface Violation {
  guarantee: Guarantee;
  message: string;
  /** The violating event, then the event that it contradicts. */
  events: HistoryEvent[];
}

export type ReportViolation = (
  guarantee: Guarantee,
  message: string,
  ...events: HistoryEvent[]
) => void;

export function checkHistory(events: HistoryEvent[], retention: Retention): Violation[] {
  const violations: Violation[] = [];
  const reportViolation: ReportViolation = (guarantee, message, ...evidence) => {
    violations.push({ guarantee, message, events: evidence });
  };
  const finalLogs = new Map<string, number[]>();
  const stalls = listStalls(events);
  for (const event of events) {
    if (event.type === "final") finalLogs.set(event.database, event.writeIds);
    if (isOperation(event)) checkResponse(event, reportViolation);
    if (isOperation(event) && getResponseTimeMs(event, stalls) > MAX_RESPONSE_TIME_MS)
      reportViolation("progress", "a request outlasted its time limits", event);
    if (event.type === "recovery" && !event.isRecovered)
      reportViolation("progress", "no service after the faults", event);
    if (event.type === "assertion" && !event.isPassed)
      reportViolation(event.guarantee, `assertion "${event.name}" failed`, event);
  }
  const operationsByDatabase = groupByKeys(events.filter(isOperation), ({ database }) => [
    database,
  ]);
  for (const [database, operations] of operationsByDatabase) {
    const observations = operations.filter(
      (operation): operation is Observation => !!operation.state,
    );
    for (const operation of operations) {
      if (!operation.error || classifyError(operation.error) !== "expired") continue;
      if (!mayHaveExpired(operation, observations, retention))
        reportViolation("error-contract", "a retained state was refused as expired", operation);
    }
    const writeIds = finalLogs.get(database);
    if (writeIds) {
      const writes = operations.filter((operation) => operation.type === "write");
      checkPrefixes(observations, replayLog(writeIds, writes, reportViolation), reportViolation);
    } else {
      reportViolation("progress", `database ${database} has no final export`);
    }
    for (const runCheck of [checkFreshness, checkTokens, checkSessions, checkSnapshots]) {
      runCheck(observations, reportViolation);
    }
  }
  checkTransactions(events, reportViolation);
  return violations;
}

function isCopy(operation: Operation): boolean {
  return operation.type === "read" && ["fork", "export"].includes(operation.source);
}

function checkResponse(operation: Operation, reportViolation: ReportViolation): void {
  const { error, state, token, servedBy } = operation;
  if (operation.type === "read" && (operation.integrity ?? "ok") !== "ok") {
    reportViolation("integrity", "an export fails integrity_check", operation);
  }
  const isFromDriver = "source" in operation && operation.source === "driver";
  if (state && !isCopy(operation) && !isFromDriver && !(token && servedBy)) {
    reportViolation("token-order", "a SQL response lacks its token or its server", operation);
  }
  if (!error) return;
  const errorClass = classifyError(error);
  if (errorClass === "missing") {
    reportViolation("existence", "an existing database appears missing or empty", operation);
  } else if (errorClass === "unanswered") {
    reportViolation("progress", "a request got no response", operation);
  } else if (errorClass === "unexpected") {
    reportViolation("error-contract", `a valid request failed with ${error.code}`, operation);
  } else if ((error.status === 429 || error.status === 503) && !error.retryAfter) {
    reportViolation("error-contract", `a ${error.status} lacks Retry-After`, operation);
  }
}

/** The expected state after a prefix of the final log. */
interface Prefix {
  lastWriteId?: number;
  hash: number;
  total: number;
  /** When the last of its writes was sent. */
  earliestTime: number;
}

/** Checks that each entry of the final log may be there. Returns the prefixes, indexed by length. */
function replayLog(
  writeIds: number[],
  writes: Write[],
  reportViolation: ReportViolation,
): Prefix[] {
  const writesById = new Map(writes.map((write) => [write.writeId, write]));
  const appliedIds = new Set<number>();
  let prefix: Prefix = { hash: 0, total: 0, earliestTime: -Infinity };
  const prefixes = [prefix];
  for (const writeId of writeIds) {
    const write = writesById.get(writeId);
    if (!write) {
      reportViolation("prefix", `write ${writeId} is in a database that it was not sent to`);
    } else if (appliedIds.has(writeId)) {
      reportViolation("at-most-once", "a write was applied twice", write);
    } else if (!write.isCommitAttempted) {
      reportViolation("atomicity", "a transaction took effect without COMMIT", write);
    } else if (write.error && classifyError(write.error) === "refused") {
      reportViolation("no-effect", "a refused write took effect", write);
    }
    appliedIds.add(writeId);
    prefix = {
      lastWriteId: writeId,
      hash: extendHash(prefix.hash, writeId),
      total: prefix.total + writeId,
      earliestTime: Math.max(prefix.earliestTime, write?.start ?? -Infinity),
    };
    prefixes.push(prefix);
  }
  return prefixes;
}

function checkPrefixes(
  observations: Observation[],
  prefixes: Prefix[],
  reportViolation: ReportViolation,
): void {
  const findPrefix = ({ length, hash }: State) =>
    prefixes[length]?.hash === hash ? prefixes[length] : undefined;
  const committed = new Timeline(observations.filter(({ state }) => findPrefix(state)));
  const committedWrites = new Map(
    observations
      .filter(({ type, state }) => type === "write" && findPrefix(state))
      .map((write) => [write.state.length, write]),
  );
  for (const observation of observations) {
    const { state } = observation;
    const prefix = findPrefix(state);
    if (observation.type === "write") {
      if (prefix?.lastWriteId === observation.writeId) continue;
      reportViolation(
        "durability",
        "an acknowledged write is not at its position in the final log",
        observation,
      );
      const conflict = committed.findNewestBefore(observation.end);
      if (conflict && conflict.state.length >= state.length) {
        reportViolation(
          "single-writer",
          "a write was acknowledged at a position that another writer had filled",
          observation,
          conflict,
        );
      }
      // Either writer's branch can become the final log.
      const otherWrite = committedWrites.get(state.length);
      if (otherWrite && otherWrite.start < observation.end && observation.end <= otherWrite.end) {
        reportViolation(
          "single-writer",
          "two concurrent writes were acknowledged at one position",
          observation,
          otherWrite,
        );
      }
    } else if (!prefix || (state.sample && !findPrefix(state.sample))) {
      reportViolation("prefix", "a read is not a prefix of the final log", observation);
    } else if (prefix.earliestTime > observation.end) {
      reportViolation("prefix", "a read includes a write that was sent after it", observation);
    } else if (state.total !== prefix.total) {
      reportViolation("atomicity", "a read includes part of a transaction", observation);
    }
  }
}

/** Maps each snapshot id to its first read, which alone has to be fresh. */
function findFirstSnapshotReads(observations: Observation[]): Map<string | undefined, Observation> {
  const firstReads = new Map<string | undefined, Observation>();
  for (const read of observations) {
    if (read.type !== "read" || !read.snapshot) continue;
    if (read.start < (firstReads.get(read.snapshot)?.start ?? Infinity))
      firstReads.set(read.snapshot, read);
  }
  return firstReads;
}

function checkFreshness(observations: Observation[], reportViolation: ReportViolation): void {
  const isOrdered = (observation: Observation) =>
    observation.type === "write" || (isLinearizable(observation) && !isCopy(observation));
  const acknowledged = new Timeline(observations.filter(({ type }) => type === "write"));
  const ordered = new Timeline(observations.filter(isOrdered));
  const firstReads = findFirstSnapshotReads(observations);
  for (const observation of observations) {
    const { type, state, start } = observation;
    const requireFreshness = (guarantee: Guarantee, timeline: Timeline, time: number) => {
      const required = timeline.findNewestBefore(time);
      const observedLength = type === "write" ? state.length - 1 : state.length;
      if (required && observedLength < required.state.length) {
        reportViolation(guarantee, `a ${type} misses an earlier state`, observation, required);
      }
    };
    if (type === "write") {
      requireFreshness("linearizability", ordered, start);
    } else if (isCopy(observation)) {
      // checkTokens requires a fork at a token to have exactly that token's state.
      if (!observation.token) requireFreshness("copy-freshness", acknowledged, start);
    } else if (isLinearizable(observation)) {
      requireFreshness(
        "linearizability",
        ordered,
        firstReads.get(observation.snapshot)?.start ?? start,
      );
    } else if (observation.maxStalenessMs !== undefined) {
      requireFreshness("bounded-staleness", acknowledged, start - observation.maxStalenessMs);
    }
  }
}

function checkTokens(observations: Observation[], reportViolation: ReportViolation): void {
  const byToken = groupByKeys(observations, ({ token, isIntermediate }) =>
    isIntermediate ? [] : [token],
  );
  let previous: Observation | undefined;
  for (const observation of [...byToken.keys()]
    .sort()
    .flatMap((token) => byToken.get(token) ?? [])) {
    if (previous) {
      const growth = observation.state.length - previous.state.length;
      if (observation.token === previous.token ? growth !== 0 : growth < 0) {
        reportViolation("token-order", "tokens do not sort in commit order", observation, previous);
      }
    }
    previous = observation;
  }
  for (const read of observations) {
    if (read.type !== "read" || read.minToken === undefined) continue;
    const origin = byToken.get(read.minToken)?.[0];
    if (origin && read.state.length < origin.state.length) {
      reportViolation("min-token", "a read misses the state that minToken names", read, origin);
    } else if ((read.token ?? "") < read.minToken) {
      reportViolation("min-token", "a read returned a token below minToken", read);
    }
  }
}

function checkSessions(observations: Observation[], reportViolation: ReportViolation): void {
  for (const read of observations) {
    if (read.type === "read" && read.state.length < (read.ownWriteLength ?? 0)) {
      reportViolation("session", "a read misses a write of its own request", read);
    }
  }
  for (const session of groupByKeys(observations, ({ sessions }) => sessions ?? []).values()) {
    const timeline = new Timeline(session);
    for (const observation of session) {
      const required = timeline.findNewestBefore(observation.start);
      if (required && observation.state.length < required.state.length) {
        reportViolation("session", "a session went backwards", observation, required);
      }
    }
  }
}

function checkSnapshots(observations: Observation[], reportViolation: ReportViolation): void {
  const firstReads = findFirstSnapshotReads(observations);
  for (const read of observations) {
    const firstRead = read.type === "read" ? firstReads.get(read.snapshot) : undefined;
    if (firstRead && firstRead.state.length !== read.state.length) {
      reportViolation("snapshot", "two reads of one snapshot differ", read, firstRead);
    }
  }
}
