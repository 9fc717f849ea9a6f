import assert from "node:assert/strict";
import { test } from "node:test";
import {
  type CellStep,
  type CellTransaction,
  CONNECTION_FAILED,
  EMPTY_RESULT,
  extendHash,
  type Guarantee,
  type HistoryEvent,
  NO_RESPONSE,
  type Read,
  type RequestError,
  type State,
  type Write,
} from "../history.js";
import { checkHistory } from "./checker.js";
import { countCoverage, findMissingCoverage } from "./coverage.js";
import type { Retention } from "./time-limits.js";

const database = "test";
const UNBOUNDED = { maxStalenessMs: 1e6 };

function createState(writeIds: number[]): State {
  const total = writeIds.reduce((sum, writeId) => sum + writeId, 0);
  return { length: writeIds.length, hash: writeIds.reduce(extendHash, 0), total };
}

/** An operation from `start` to `start + 1` that returns the state `writeIds`. */
function createFields(start: number, writeIds: number[]) {
  const request = { database, node: "node", source: "pipeline", start, end: start + 1 } as const;
  return {
    ...request,
    state: createState(writeIds),
    token: `t${writeIds.length}`,
    servedBy: "role=primary",
  };
}

function createRead(start: number, writeIds: number[], fields: Partial<Read> = {}): Read {
  return { type: "read", ...createFields(start, writeIds), ...fields };
}

function createWrite(start: number, writeIds: number[], fields: Partial<Write> = {}): Write {
  const write = { form: "batch", writeId: writeIds.at(-1) ?? 0, isCommitAttempted: true } as const;
  return { type: "write", ...createFields(start, writeIds), ...write, ...fields };
}

function createFailure(error: Partial<RequestError>) {
  return {
    state: undefined,
    token: undefined,
    error: { code: "", message: "", retryAfter: "1", ...error },
  };
}

function createFailedWrite(error: Partial<RequestError>): Write {
  return createWrite(30, [3], createFailure(error));
}

/** Checks `events` together with write 1 (time 10 to 11) and write 2 (time 20 to 21). */
function testHistory(
  name: string,
  expected: Guarantee[],
  events: HistoryEvent[],
  writeIds = [1, 2],
  retention: Retention = { periodMs: 10_000 },
) {
  void test(`${expected.length > 0 ? "rejects" : "accepts"} ${name}`, () => {
    const violations = checkHistory(
      [
        createWrite(10, [1]),
        createWrite(20, [1, 2], { sessions: ["writer"] }),
        ...events,
        { type: "final", database, writeIds },
      ],
      retention,
    );
    assert.deepEqual(new Set(violations.map(({ guarantee }) => guarantee)), new Set(expected));
  });
}

testHistory("either state during a write", [], [createRead(20, [1]), createRead(20, [1, 2])]);
testHistory("a lost write", ["durability"], [], [1]);
testHistory(
  "a write lost in a takeover",
  ["durability", "linearizability"],
  [createWrite(30, [1, 3])],
  [1, 3],
);
testHistory(
  "an acknowledgement by a deposed writer",
  ["durability", "single-writer"],
  [createWrite(15, [1, 3], { end: 30 })],
);
testHistory(
  "a deposed writer whose branch becomes the final log",
  ["durability", "single-writer"],
  [createWrite(15, [1, 3], { end: 30 })],
  [1, 3],
);
testHistory("a visible write of a deposed writer", ["prefix"], [createRead(30, [1, 3])]);
testHistory("reordered writes", ["prefix"], [createRead(30, [2, 1])]);
testHistory("a read of an uncommitted write", ["prefix"], [createRead(30, [1, 2, 3])]);
testHistory("a read of a future write", ["prefix"], [createRead(12, [1, 2], UNBOUNDED)]);
testHistory("a write of another database", ["prefix"], [], [1, 2, 9]);
testHistory(
  "a wrong old row",
  ["prefix"],
  [createRead(30, [1, 2], { state: { ...createState([1, 2]), sample: createState([7]) } })],
);
testHistory(
  "a partial transaction",
  ["atomicity"],
  [createRead(30, [1, 2], { state: { ...createState([1, 2]), total: 1 } })],
);
testHistory(
  "an applied rollback",
  ["atomicity"],
  [createWrite(30, [3], { state: undefined, isCommitAttempted: false })],
  [1, 2, 3],
);

testHistory("a stale read", ["linearizability"], [createRead(22, [1])]);
testHistory(
  "a read older than another client's earlier read",
  ["linearizability"],
  [createRead(19.5, [1, 2]), createRead(20.6, [1])],
);
testHistory("staleness at the bound", [], [createRead(31, [1], { maxStalenessMs: 10 })]);
testHistory(
  "staleness past the bound",
  ["bounded-staleness"],
  [createRead(31.1, [1], { maxStalenessMs: 10, minToken: "t1" })],
);
testHistory("an old state that has the token", [], [createRead(30, [1], { minToken: "t1" })]);
testHistory("an ignored token", ["min-token"], [createRead(30, [1], { minToken: "t2" })]);
testHistory("unordered tokens", ["token-order"], [createRead(30, [1, 2], { token: "t0" })]);
testHistory("one token for two states", ["token-order"], [createRead(30, [1, 2], { token: "t1" })]);
testHistory("a missing token", ["token-order"], [createRead(30, [1, 2], { token: undefined })]);

testHistory(
  "a session that misses its write",
  ["session"],
  [createRead(30, [1], { ...UNBOUNDED, sessions: ["writer"] })],
);
testHistory(
  "a session whose reads go backwards",
  ["session"],
  [
    createRead(30, [1, 2], { sessions: ["stream-1", "chain"] }),
    createRead(32, [1], { ...UNBOUNDED, sessions: ["stream-2", "chain"] }),
  ],
);
testHistory(
  "a request that misses its write",
  ["session"],
  [createRead(20, [1], { ownWriteLength: 2 })],
);
const snapshot = "transaction";
testHistory(
  "a repeatable read",
  [],
  [createRead(12, [1], { snapshot }), createRead(30, [1], { snapshot })],
);
testHistory(
  "a non-repeatable read",
  ["snapshot"],
  [createRead(12, [1], { snapshot }), createRead(30, [1, 2], { snapshot })],
);

for (const error of [{ status: 429 }, { status: 503 }, { code: "UNAVAILABLE" }]) {
  const name = `a write with ${JSON.stringify(error)}`;
  testHistory(`${name} that is absent`, [], [createFailedWrite(error)]);
  testHistory(`${name} that is applied`, ["no-effect"], [createFailedWrite(error)], [1, 2, 3]);
}
for (const error of [{ status: 504 }, { code: CONNECTION_FAILED }]) {
  const name = `a write with ${JSON.stringify(error)}`;
  testHistory(`${name} that is absent`, [], [createFailedWrite(error)]);
  testHistory(`${name} that is applied`, [], [createFailedWrite(error)], [1, 2, 3]);
  testHistory(
    `${name} that is repeated`,
    ["at-most-once"],
    [createFailedWrite(error)],
    [1, 2, 3, 3],
  );
}
testHistory("a 404", ["existence"], [createFailedWrite({ status: 404 })]);
testHistory("an empty result", ["existence"], [createFailedWrite({ code: EMPTY_RESULT })]);
testHistory("an empty schema", ["existence"], [createFailedWrite({ message: "no such table: t" })]);
testHistory("a 500", ["error-contract"], [createFailedWrite({ status: 500 })]);
testHistory(
  "a 503 without Retry-After",
  ["error-contract"],
  [createFailedWrite({ status: 503, retryAfter: undefined })],
);

testHistory(
  "a request without a response",
  ["progress"],
  [createFailedWrite({ code: NO_RESPONSE })],
);
const slowWrite = { ...createFailedWrite({ code: CONNECTION_FAILED }), end: 60_000 };
const createStall = (start: number, end: number): HistoryEvent => ({
  type: "stall",
  node: "node",
  interval: [start, end],
});
testHistory("a hang that a broken connection ends", ["progress"], [slowWrite]);
testHistory("a slow read", ["progress"], [createRead(30, [1, 2], { end: 60_000 })]);
testHistory("a delay by a paused node", [], [slowWrite, createStall(10_000, 40_000)]);
testHistory("a hang before a pause", ["progress"], [slowWrite, createStall(55_000, 85_000)]);
testHistory(
  "a hang during one short stall of two nodes",
  ["progress"],
  [slowWrite, createStall(1000, 11_000), createStall(1000, 11_000)],
);

const expiry = createFailure({
  status: 400,
  message: "t2 is outside the retention period of test",
});
const createExpiredFork = (start: number) =>
  createRead(start, [], { ...expiry, source: "fork", token: "t2" });
testHistory("the expiry of an old token", [], [createExpiredFork(11_000)]);
testHistory("the expiry of a recent token", ["error-contract"], [createExpiredFork(5000)]);
testHistory("an expiry without a target", ["error-contract"], [createRead(11_000, [], expiry)]);
for (const clockJumpTime of [4000, 6000]) {
  testHistory(
    `an expiry at 5000 with clockJumpTime=${clockJumpTime}`,
    clockJumpTime < 5000 ? [] : ["error-contract"],
    [createExpiredFork(5000)],
    [1, 2],
    { periodMs: 10_000, clockJumpTime },
  );
}

testHistory("a fork at a token", [], [createRead(30, [1], { source: "fork" })]);
testHistory(
  "a fork past its token",
  ["token-order"],
  [createRead(30, [1, 2], { source: "fork", token: "t1" })],
);
for (const source of ["fork", "export"] as const) {
  testHistory(
    `a stale ${source}`,
    ["copy-freshness"],
    [createRead(30, [1], { source, token: undefined })],
  );
}
testHistory(
  "a corrupt export",
  ["integrity"],
  [createRead(30, [1, 2], { source: "export", integrity: "Page 3 is never used" })],
);
testHistory(
  "a node that does not recover",
  ["progress"],
  [{ type: "recovery", database, node: "node", isRecovered: false }],
);
for (const isPassed of [true, false]) {
  testHistory(`an assertion with isPassed=${isPassed}`, isPassed ? [] : ["revocation"], [
    { type: "assertion", database, guarantee: "revocation", name: "test", isPassed, details: {} },
  ]);
}
testHistory(
  "a database without a final log",
  ["progress"],
  [createRead(30, [], { database: "other" })],
);

const readCells = (count: number, sum: number): CellStep => ({
  kind: "read",
  key: 0,
  lastKey: 1,
  count,
  sum,
});
const putCell = (key: number, value: number): CellStep => ({ kind: "put", key, value });

/** Transaction 1 reads both cells as absent, and writes 1 to cell 0. */
function testTransaction(
  name: string,
  expected: Guarantee[],
  steps: CellStep[],
  outcome: CellTransaction["outcome"],
  ids: number[],
) {
  const fields = { type: "transaction", database, begin: "BEGIN" } as const;
  testHistory(name, expected, [
    { ...fields, id: 1, steps: [readCells(0, 0), putCell(0, 1)], outcome: "committed" },
    { ...fields, id: 2, steps, outcome },
    { type: "commit-order", database, ids },
  ]);
}

testTransaction("serial transactions", [], [readCells(1, 1), putCell(1, 2)], "unknown", [1, 2]);
testTransaction("a conflict", [], [readCells(0, 0), putCell(0, 2)], "conflict", [1]);
for (const [name, steps] of Object.entries({
  "a lost update": [readCells(0, 0), putCell(0, 2)],
  "write skew": [readCells(0, 0), putCell(1, 2)],
  "a phantom": [readCells(0, 0), readCells(1, 1), putCell(1, 2)],
})) {
  testTransaction(name, ["serializability"], steps, "committed", [1, 2]);
}
testTransaction("a read of a lost commit", ["prefix"], [readCells(1, 3)], "rolled back", [1]);
testTransaction(
  "a read of two states",
  ["prefix"],
  [readCells(0, 0), readCells(1, 1)],
  "rolled back",
  [1],
);
testTransaction("a conflict that commits", ["no-effect"], [putCell(1, 2)], "conflict", [1, 2]);
testTransaction("a lost transaction", ["durability"], [putCell(1, 2)], "committed", [1]);

void test("requires reads that a replica served", () => {
  const isMissing = (servedBy: string) => {
    const read = createRead(30, [1], { ...UNBOUNDED, hintCarrier: "header", servedBy });
    return findMissingCoverage(countCoverage([read]), ["replicas"]).includes(
      "replica pipeline staleness header",
    );
  };
  assert(isMissing("role=primary"));
  assert(!isMissing("role=replica"));
});
