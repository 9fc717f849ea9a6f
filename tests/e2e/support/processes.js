import { spawn } from "node:child_process";
import { once } from "node:events";
import { closeSync, mkdtempSync, openSync, readFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { allocatePort } from "../../history/dist/faults/ports.js";
import { removeDirectory } from "./directories.js";

export const REPOSITORY_ROOT = fileURLToPath(new URL("../../..", import.meta.url));
export const WAKEDB_PATH = join(
  REPOSITORY_ROOT,
  "build",
  process.env.PRESET ?? "release",
  "wakedb",
);

export async function findFreeAddress() {
  return `127.0.0.1:${await allocatePort()}`;
}

/** Polls until `checkCondition` returns a truthy value. An exception counts as false. */
export async function waitUntil(description, checkCondition, timeoutMs = 120_000) {
  let cause;
  for (
    const deadline = performance.now() + timeoutMs;
    performance.now() < deadline;
    await sleep(20)
  ) {
    try {
      if (await checkCondition()) return;
    } catch (error) {
      cause = error;
    }
  }
  throw new Error(`timeout after ${timeoutMs} ms waiting until ${description}`, { cause });
}

/** A temporary directory and child processes, both removed when the test ends. */
export class TestEnvironment {
  directory = mkdtempSync(join(tmpdir(), "wakedb-e2e-"));
  #processes = [];

  constructor(context) {
    context.after(async () => {
      for (const { child } of this.#processes) child.kill("SIGKILL");
      await Promise.all(this.#processes.map(({ exited }) => exited));
      removeDirectory(this.directory);
    });
  }

  /** Returns `{ child, exited, logPath }`. The process runs in the temporary directory. */
  startProcess([executable, ...args], variables = {}) {
    const logPath = join(this.directory, `process-${this.#processes.length}.log`);
    const log = openSync(logPath, "a");
    const child = spawn(executable, args, {
      cwd: this.directory,
      env: { ...process.env, ...variables },
      stdio: ["ignore", log, log],
    });
    closeSync(log);
    this.#processes.push({ child, exited: once(child, "exit"), logPath });
    return this.#processes.at(-1);
  }

  /** Also waits until `isReady`. Throws with the process's output if it exits first. */
  async startServer(argv, isReady, variables) {
    const server = this.startProcess(argv, variables);
    const hasExited = () => (server.child.exitCode ?? server.child.signalCode) !== null;
    await waitUntil(`${argv.join(" ")} is ready`, () => hasExited() || isReady());
    if (hasExited()) throw new Error(`${argv.join(" ")} exited: ${readFileSync(server.logPath)}`);
    return server;
  }
}
