// Starts a cluster, runs the workload under faults and checks the history.
// See docs/history-checker.md.

import assert from "node:assert/strict";
import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { parseArgs } from "node:util";
import { REQUIRED_COUNTERS } from "./checker/coverage.js";
import { checkHistoryFile } from "./checker/report.js";
import { SETTINGS, startCluster } from "./faults/cluster.js";
import { FaultDriver } from "./faults/driver.js";
import { ENVIRONMENT_FAULTS, NODE_FAULTS } from "./faults/faults.js";
import { spawnChild } from "./faults/server-process.js";
import { parseCount, Random } from "./support.js";

const ALL_FAULTS = { ...NODE_FAULTS, ...ENVIRONMENT_FAULTS };
const DATABASES = ["history-0", "history-1", "history-2", "history-3"];

const { values: flags, positionals: workloadFlags } = parseArgs({
  allowPositionals: true,
  options: {
    binary: { type: "string", default: "build/release/wakedb" },
    seed: { type: "string", default: "1" },
    "duration-s": { type: "string", default: "0" },
    settings: { type: "string", default: "default" },
    faults: { type: "string", default: Object.keys(ALL_FAULTS).join() },
    "skip-fault": { type: "string" },
    overlap: { type: "boolean", default: false },
    "expect-violation": { type: "string" },
  },
});
const durationMs = parseCount(flags, "duration-s") * 1000;
const nodeFlags = SETTINGS[flags.settings];
assert(nodeFlags, `unknown --settings ${flags.settings}`);
const faultNames = flags.faults.split(",").filter((name) => name !== flags["skip-fault"]);
for (const name of faultNames) assert(name in ALL_FAULTS, `unknown fault ${name}`);

const directory = await mkdtemp(join(tmpdir(), "wakedb-history-"));
const historyPath = join(directory, "history.jsonl");
console.log(`seed ${flags.seed}; a failed run leaves its history and logs in ${directory}`);
const useFakeClock = faultNames.includes("clock-jump");
const cluster = await startCluster({ binary: flags.binary, directory, nodeFlags, useFakeClock });
for (const { name, url } of cluster.nodes) console.log(name, url);

// The workload has its own process, so that its load does not delay the proxies.
const workloadStart = performance.now();
const workload = spawnChild([
  process.execPath,
  fileURLToPath(new URL("workload/main.js", import.meta.url)),
  `--output=${historyPath}`,
  `--seed=${flags.seed}`,
  "--duration-s=0",
  "--database-prefix=history",
  `--database-count=${DATABASES.length}`,
  ...workloadFlags,
  ...cluster.nodes.map(({ url }) => url),
]);
workload.stderr.pipe(process.stderr);
const workloadExit = once(workload, "exit").then(([code]) => {
  assert.equal(code, 0, "the workload failed");
});
await once(workload.stdout, "data");

function logEvent(message: string): void {
  console.log(`${Math.round(performance.now() - workloadStart)} ms: ${message}`);
}

const drivers = await Promise.all(
  (flags.overlap ? [NODE_FAULTS, ENVIRONMENT_FAULTS] : [ALL_FAULTS]).map(async (faults, index) => {
    const driver = new FaultDriver(
      cluster,
      new Random(`${flags.seed}/${index}`),
      DATABASES,
      logEvent,
    );
    await driver.runFaults(
      Object.entries(faults).filter(([name]) => faultNames.includes(name)),
      durationMs,
    );
    return driver;
  }),
);
workload.kill("SIGTERM");
await workloadExit;
const servers = [...cluster.nodes, cluster.store];
await Promise.all(servers.map((server) => server.stop("SIGKILL")));

const expectedViolation = flags["expect-violation"];
const features = expectedViolation ? [] : Object.keys(REQUIRED_COUNTERS);
const { violations, isPassed } = await checkHistoryFile(historyPath, features);
const failures = servers.flatMap(({ crashes }) => crashes);
if (expectedViolation) {
  if (!violations.some(({ guarantee }) => guarantee === expectedViolation)) {
    failures.push(`expected a violation of ${expectedViolation}`);
  }
} else {
  if (!isPassed) failures.push("the history has violations or lacks coverage");
  if (drivers.every(({ takeoverCount }) => takeoverCount === 0))
    failures.push("no takeover happened");
  // With --overlap, the target of a partition can be down for all of it.
  if (!flags.overlap && drivers.some((driver) => driver.ineffectivePartitionCount > 0)) {
    failures.push("a partition blocked no connection");
  }
}
for (const failure of failures) console.log(`FAILED: ${failure}`);
if (failures.length === 0) await rm(directory, { recursive: true });
process.exit(failures.length === 0 ? 0 : 1);
