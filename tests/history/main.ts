// Starts a cluster, runs the workload under faults and checks the history.
// See docs/history-checker.md.

import assert from "node:assert/strict";
import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { parseArgs } from "node:util";
import { REQUIRED_COUNTERS } from "./checker/coverage.js";
import { checkHistoryFile } from "./checker/report.js";
import { DEFAULT_RETENTION_PERIOD_S, type Retention } from "./checker/time-limits.js";
import { SETTINGS, setUpAuthentication, startCluster } from "./faults/cluster.js";
import { type Fault, FaultDriver } from "./faults/driver.js";
import { ENVIRONMENT_FAULTS, NODE_FAULTS, OPTIONAL_FAULTS, upgradeNode } from "./faults/faults.js";
import { spawnChild } from "./faults/server-process.js";
import { parseCount, Random } from "./support.js";
import { HostileWorkload } from "./workload/hostile-workload.js";

const { values: flags, positionals: workloadFlags } = parseArgs({
  allowPositionals: true,
  options: {
    binary: { type: "string", default: "build/release/wakedb" },
    seed: { type: "string", default: "1" },
    "duration-s": { type: "string", default: "0" },
    "database-count": { type: "string", default: "4" },
    settings: { type: "string", default: "default" },
    "node-flag": { type: "string", multiple: true, default: [] },
    "previous-binary": { type: "string" },
    "minio-binary": { type: "string" },
    "store-profile": { type: "string", default: "express" },
    sessions: { type: "boolean", default: false },
    drivers: { type: "boolean", default: false },
    transactions: { type: "boolean", default: false },
    irregular: { type: "boolean", default: false },
    lifecycle: { type: "boolean", default: false },
    faults: { type: "string" },
    "skip-fault": { type: "string", multiple: true, default: [] },
    overlap: { type: "boolean", default: false },
    "hostile-database-count": { type: "string", default: "0" },
    "expect-violation": { type: "string" },
  },
});
const durationMs = parseCount(flags, "duration-s") * 1000;
const databases = Array.from(
  { length: parseCount(flags, "database-count") },
  (_, index) => `history-${index}`,
);
const hostileDatabases = Array.from(
  { length: parseCount(flags, "hostile-database-count") },
  (_, index) => `hostile-${index}`,
);
assert(
  !flags.lifecycle || hostileDatabases.length === 0,
  "--lifecycle excludes hostile databases, whose clients send no token",
);
const settings = SETTINGS[flags.settings];
assert(settings, `unknown --settings ${flags.settings}`);
const previousBinary = flags["previous-binary"];
const minioBinary = flags["minio-binary"];
// Each round of faults upgrades three nodes.
const upgradeFaults = previousBinary ? ["upgrade-1", "upgrade-2", "upgrade-3"] : [];
const nodeFaults = {
  ...NODE_FAULTS,
  ...Object.fromEntries(upgradeFaults.map((name) => [name, upgradeNode])),
};
const defaultFaults = { ...nodeFaults, ...ENVIRONMENT_FAULTS };
const environmentFaults = { ...ENVIRONMENT_FAULTS, ...OPTIONAL_FAULTS };
const allFaults = { ...nodeFaults, ...environmentFaults };
const skippedFaults = [
  ...flags["skip-fault"],
  // Retention and revocation depend on wall clocks.
  ...(flags.lifecycle ? ["clock-jump"] : []),
  ...(minioBinary ? ["store-faulty", "store-full-disk"] : []),
];
const faultNames = (flags.faults?.split(",") ?? Object.keys(defaultFaults)).filter(
  (name) => name && !skippedFaults.includes(name),
);
for (const name of faultNames) assert(name in allFaults, `unknown fault ${name}`);
const hasFaults = faultNames.length > 0;
assert(
  hasFaults || !(flags.drivers || flags.irregular),
  "--drivers and --irregular break connections, so they exclude an empty --faults",
);
const nodeFlags = [...settings, ...flags["node-flag"].map((flag) => `--${flag}`)];
const retentionFlag = nodeFlags.filter((flag) => flag.startsWith("--retention-period=")).at(-1);
const retentionPeriodS = retentionFlag
  ? Number(/=(\d+)s$/.exec(retentionFlag)?.[1])
  : DEFAULT_RETENTION_PERIOD_S;
assert(retentionPeriodS >= 0, `${retentionFlag} must be in seconds, such as 600s`);
const retention: Retention = { periodMs: retentionPeriodS * 1000 };

const directory = await mkdtemp(join(tmpdir(), "wakedb-history-"));
const historyPath = join(directory, "history.jsonl");
console.log(`seed ${flags.seed}; a failed run leaves its history and logs in ${directory}`);
const cluster = await startCluster({
  binary: flags.binary,
  previousBinary,
  minioBinary,
  storeProfile: flags["store-profile"],
  directory,
  nodeFlags: [
    ...(flags.lifecycle ? setUpAuthentication(flags.binary, directory) : ["--insecure-dev"]),
    ...(flags.lifecycle && !previousBinary ? ["--public-url=http://*"] : []),
    ...(hostileDatabases.length > 0 ? ["--fault-functions=true"] : []),
    ...nodeFlags,
  ],
  useFakeClock: faultNames.includes("clock-jump"),
});
for (const { name, url } of cluster.nodes) console.log(name, url);

const urls = cluster.nodes.map(({ url }) => url);
const hostileWorkload = new HostileWorkload(urls, hostileDatabases, new Random(flags.seed));
await hostileWorkload.createDatabases();

// The workload has its own process, so that its load does not delay the proxies.
const workloadStart = performance.now();
const workload = spawnChild([
  process.execPath,
  fileURLToPath(new URL("workload/main.js", import.meta.url)),
  `--output=${historyPath}`,
  `--seed=${flags.seed}`,
  "--duration-s=0",
  "--database-prefix=history",
  `--database-count=${databases.length}`,
  // A sleep or move can refuse requests too.
  ...(hasFaults ? [] : ["--admin-interval-ms=0"]),
  ...(flags.sessions ? ["--sessions"] : []),
  ...(flags.drivers ? ["--drivers", `--shell-binary=${flags.binary}`] : []),
  ...(flags.transactions ? ["--transactions"] : []),
  ...(flags.irregular ? ["--irregular"] : []),
  ...(hostileDatabases.length > 0 ? ["--traps"] : []),
  ...(flags.lifecycle ? [`--private-key-file=${join(directory, "jwt-private.pem")}`] : []),
  ...workloadFlags,
  ...urls,
]);
workload.stderr.pipe(process.stderr);
const workloadExit = once(workload, "exit").then(([code]) => {
  assert.equal(code, 0, "the workload failed");
});
await once(workload.stdout, "data");
// Later than the origin of the workload's clock.
const clientStart = performance.now();
const hostileClients = hostileWorkload.runClients(workloadExit);
const minDuration = sleep(durationMs);

function logEvent(message: string): void {
  if (message.startsWith("begin clock-jump"))
    retention.clockJumpTime ??= performance.now() - clientStart;
  console.log(`${Math.round(performance.now() - workloadStart)} ms: ${message}`);
}

const createDriver = (index: number) =>
  new FaultDriver(cluster, new Random(`${flags.seed}/${index}`), databases, logEvent);
const runFaults = (driver: FaultDriver, faults: Record<string, Fault>) =>
  driver.runFaults(
    Object.entries(faults).filter(([name]) => faultNames.includes(name)),
    durationMs,
  );
const mainDriver = createDriver(0);
const drivers = [mainDriver];
if (flags.overlap) {
  const environmentDriver = createDriver(1);
  mainDriver.concurrentDriver = environmentDriver;
  drivers.push(environmentDriver);
  await Promise.all([
    runFaults(mainDriver, nodeFaults),
    runFaults(environmentDriver, environmentFaults),
  ]);
} else {
  await runFaults(mainDriver, allFaults);
}
// A node that is ahead of the store may own no database, and the final reads need an owner.
for (const node of cluster.nodes)
  node.setClockOffset(Math.min(node.clockOffsetSeconds, cluster.store.clockOffsetSeconds));
await minDuration;
workload.kill("SIGTERM");
await Promise.all([workloadExit, hostileClients]);
const servers = [...cluster.nodes, cluster.store];
await Promise.all(servers.map((server) => server.stop("SIGKILL")));

const expectedViolation = flags["expect-violation"];
const features = hasFaults ? Object.keys(REQUIRED_COUNTERS) : ["sql", "replicas"];
features.push(
  ...(["sessions", "drivers", "transactions", "irregular", "lifecycle"] as const).filter(
    (name) => flags[name],
  ),
);
const { violations, counters, isPassed } = await checkHistoryFile(
  historyPath,
  expectedViolation ? [] : features,
  retention,
);
const violatedGuarantees: string[] = violations.map(({ guarantee }) => guarantee);
// A node fault can stop the successor that an overlapping environment fault waits for.
for (const description of mainDriver.missedTakeovers) {
  console.log(`VIOLATION of progress: no takeover of ${description}`);
  violatedGuarantees.push("progress");
}
const failures = servers.flatMap(({ crashes }) => crashes);
if (cluster.nodes.some(({ binary }) => binary !== flags.binary))
  failures.push("the run ended before every node was upgraded");
if (hostileDatabases.length > 0) failures.push(...hostileWorkload.reportFailures());
if (!expectedViolation && (!isPassed || violatedGuarantees.length > 0))
  failures.push("the history has violations or lacks coverage");
if (expectedViolation) {
  if (!violatedGuarantees.includes(expectedViolation)) {
    failures.push(`expected a violation of ${expectedViolation}`);
  }
} else if (!hasFaults) {
  // The workload's own transactions conflict with each other.
  for (const name of counters.keys())
    if (name.startsWith("error ") && !name.endsWith("SQLITE_BUSY_SNAPSHOT"))
      failures.push(`${name} in a run without faults`);
} else {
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
