// Runs the workload against existing nodes and writes a history. See docs/history-checker.md.

import { createPrivateKey, randomUUID } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { parseCount } from "../support.js";
import { Endpoint } from "./endpoint.js";
import { ROWS_PER_MEBIBYTE } from "./large-table.js";
import { Recorder } from "./recorder.js";
import { monitorStalls } from "./stall-monitor.js";
import { Workload } from "./workload.js";

const { values: flags, positionals: urls } = parseArgs({
  allowPositionals: true,
  options: {
    output: { type: "string", default: "history.jsonl" },
    seed: { type: "string", default: "1" },
    "duration-s": { type: "string", default: "60" },
    "database-count": { type: "string", default: "4" },
    "database-prefix": { type: "string", default: `history-${randomUUID().slice(0, 8)}` },
    "think-time-ms": { type: "string", default: "15" },
    "admin-interval-ms": { type: "string", default: "2500" },
    "recovery-timeout-s": { type: "string", default: "60" },
    sessions: { type: "boolean", default: false },
    drivers: { type: "boolean", default: false },
    transactions: { type: "boolean", default: false },
    "shell-binary": { type: "string" },
    irregular: { type: "boolean", default: false },
    traps: { type: "boolean", default: false },
    "private-key-file": { type: "string" },
    "large-table-mib": { type: "string", default: "0" },
    "cold-reader-count": { type: "string", default: "0" },
    "full-text": { type: "boolean", default: false },
    "maintenance-interval-ms": { type: "string", default: "1500" },
    "overload-client-count": { type: "string", default: "0" },
  },
});
if (urls.length === 0) throw new Error("expected at least one node URL as an argument");
if (flags["cold-reader-count"] !== "0" && flags["large-table-mib"] === "0")
  throw new Error("--cold-reader-count requires --large-table-mib");

const durationMs = parseCount(flags, "duration-s") * 1000;
const privateKeyPath = flags["private-key-file"];
const recorder = new Recorder(flags.output);
const endpoints = urls.map((url) => new Endpoint(new URL(url).origin, process.env.WAKEDB_TOKEN));
const workload = new Workload(
  {
    endpoints,
    databases: Array.from(
      { length: parseCount(flags, "database-count") },
      (_, index) => `${flags["database-prefix"]}-${index}`,
    ),
    seed: flags.seed,
    thinkTimeMs: parseCount(flags, "think-time-ms"),
    adminIntervalMs: parseCount(flags, "admin-interval-ms"),
    recoveryTimeoutMs: parseCount(flags, "recovery-timeout-s") * 1000,
    useSessionClients: flags.sessions,
    useDrivers: flags.drivers,
    useTransactions: flags.transactions,
    shellBinary: flags["shell-binary"],
    useIrregularClients: flags.irregular,
    useTraps: flags.traps,
    privateKey: privateKeyPath ? createPrivateKey(readFileSync(privateKeyPath)) : undefined,
    largeRowCount: parseCount(flags, "large-table-mib") * ROWS_PER_MEBIBYTE,
    coldReaderCount: parseCount(flags, "cold-reader-count"),
    useFullText: flags["full-text"],
    maintenanceIntervalMs: parseCount(flags, "maintenance-interval-ms"),
    overloadClientCount: parseCount(flags, "overload-client-count"),
  },
  recorder,
);
await workload.createDatabases();
const stopEvents: Promise<unknown>[] = [once(process, "SIGTERM")];
if (durationMs > 0) stopEvents.push(sleep(durationMs, undefined, { ref: false }));
console.log("workload started");
const stopMonitoring = monitorStalls(endpoints, recorder);
await workload.runClients(Promise.race(stopEvents));
await workload.recordFinalState();
await stopMonitoring();
await recorder.close();
