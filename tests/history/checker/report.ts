import { createReadStream } from "node:fs";
import { createInterface } from "node:readline";
import { type HistoryEvent, isOperation } from "../history.js";
import { checkHistory } from "./checker.js";
import { countCoverage, findMissingCoverage } from "./coverage.js";
import { getResponseTimeMs, listStalls, type Retention } from "./time-limits.js";
import { groupByKeys } from "./timeline.js";

const MAX_PRINTED_KINDS = 30;

/** Checks the history in `path`, which must cover `features`, and prints the findings. */
export async function checkHistoryFile(path: string, features: string[], retention: Retention) {
  const events: HistoryEvent[] = [];
  for await (const line of createInterface(createReadStream(path))) {
    events.push(JSON.parse(line) as HistoryEvent);
  }
  const operations = events.filter(isOperation);
  const durationMs = operations.reduce((latest, { end }) => Math.max(latest, end), 0);
  const counters = countCoverage(events);
  for (const name of [...counters.keys()].sort()) {
    console.log(String(counters.get(name)).padStart(9), name);
  }

  const stalls = listStalls(events);
  const longestMs = operations.reduce(
    (longest, operation) => Math.max(longest, getResponseTimeMs(operation, stalls)),
    0,
  );
  console.log(`the longest SQL request took ${Math.round(longestMs)} ms outside stalls`);

  const missingCoverage = findMissingCoverage(counters, features);
  for (const name of missingCoverage) console.log(`NOT EXERCISED: ${name}`);
  const violations = checkHistory(events, retention);
  const kinds = groupByKeys(violations, ({ guarantee, message }) => [`${guarantee}: ${message}`]);
  for (const [kind, instances] of [...kinds].slice(0, MAX_PRINTED_KINDS)) {
    console.log(`VIOLATION of ${kind} (first of ${instances.length})`);
    for (const event of instances[0]?.events ?? []) console.log(`  ${JSON.stringify(event)}`);
  }
  console.log(
    `${operations.length} operations in ${Math.round(durationMs / 1000)} s, ${violations.length} violations`,
  );
  return {
    violations,
    counters,
    isPassed: violations.length === 0 && missingCoverage.length === 0,
  };
}
