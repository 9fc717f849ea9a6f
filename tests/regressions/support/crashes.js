// Finds the processes of a script that have crashed. SIGKILL is no crash, because scripts send it.
import fs from "node:fs";
import os from "node:os";

const CRASH_SIGNALS = ["SIGABRT", "SIGBUS", "SIGFPE", "SIGILL", "SIGSEGV", "SIGSYS", "SIGTRAP"];
const SIGNAL_MASK = 0x7f;
const LOG_TIMEOUT_MS = 2000;
const watchedProcesses = [];

const findSignalName = (number) =>
  CRASH_SIGNALS.find((name) => os.constants.signals[name] === number);

/** The last field of /proc/PID/stat is the wait status of a process that its parent has not reaped. */
function readPendingSignal(pid) {
  try {
    const fields = fs.readFileSync(`/proc/${pid}/stat`, "utf8").trimEnd().split(" ");
    return findSignalName(Number(fields.at(-1)) & SIGNAL_MASK);
  } catch (error) {
    if (!["ENOENT", "ESRCH"].includes(error.code)) throw error;
  }
}

export function watchProcess(child, logPath) {
  const isReaped = () => child.exitCode !== null || child.signalCode !== null;
  watchedProcesses.push({
    logPath,
    readSignal: () => (isReaped() ? child.signalCode : readPendingSignal(child.pid)),
  });
}

/** `wakedb dev` reaps its children, and logs 128 plus the signal as their exit code. */
export function watchDevCluster({ store, nodes }, devLogPath) {
  for (const { id = "store", pid, log } of [store, ...nodes]) {
    const pattern = new RegExp(`wakedb: ${id} exited with code (\\d+)`);
    const readSignal = () => {
      const signal = readPendingSignal(pid);
      if (fs.existsSync(`/proc/${pid}`)) return signal;
      // The line follows the reaping, unless `wakedb dev` is stopping.
      for (const deadline = Date.now() + LOG_TIMEOUT_MS; Date.now() < deadline;) {
        const exitCode = pattern.exec(fs.readFileSync(devLogPath, "utf8"))?.[1];
        if (exitCode) return findSignalName(exitCode - 128);
      }
    };
    watchedProcesses.push({ logPath: log, readSignal });
  }
}

/** Returns a description of each crash so far. */
export function listCrashes() {
  return watchedProcesses.flatMap(({ logPath, readSignal }) => {
    const signal = readSignal();
    if (!CRASH_SIGNALS.includes(signal)) return [];
    return `${signal} after the log text ${JSON.stringify(fs.readFileSync(logPath, "utf8").slice(-500))}`;
  });
}
