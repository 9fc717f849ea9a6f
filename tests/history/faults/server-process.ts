import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { createWriteStream, mkdirSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import { sendHttpRequest, waitUntil } from "../support.js";

const START_TIMEOUT_MS = 120_000;

/** Spawns a process that the kernel kills when this one exits. */
export function spawnChild(command: string[]) {
  // In its own session, because an orphaned process group with a paused member receives SIGHUP.
  return spawn("setpriv", ["--pdeathsig=KILL", ...command], { detached: true });
}

export interface ServerOptions {
  name: string;
  url: string;
  readinessPath: string;
  dataDirectory: string;
  /** Environment variables, as NAME=VALUE. */
  variables?: string[];
  binary: string;
  arguments: string[];
  /** The path of the library built from monotonic_timers.cc. It enables `setClockOffset`. */
  timerLibrary?: string;
}

/** A node or the store. It restarts on the same ports. */
export class ServerProcess {
  readonly name: string;
  readonly url: string;
  readonly dataDirectory: string;
  /** Describes each exit that the fault driver did not cause. */
  readonly crashes: string[] = [];
  /** The executable of the next start. */
  binary: string;
  /** Arguments that `binary` needs, and that an earlier release does not have. */
  addedArguments: string[] = [];
  clockOffsetSeconds = 0;
  private child?: ChildProcess;
  private stopSignal?: NodeJS.Signals;

  constructor(private readonly options: ServerOptions) {
    this.name = options.name;
    this.url = options.url;
    this.binary = options.binary;
    this.dataDirectory = options.dataDirectory;
    mkdirSync(this.dataDirectory, { recursive: true });
    this.setClockOffset(0);
  }

  get isRunning(): boolean {
    return this.child !== undefined;
  }

  async start(): Promise<void> {
    const { variables = [], timerLibrary = "", readinessPath } = this.options;
    const fakeClockVariables = [
      `LD_PRELOAD=${timerLibrary}:/usr/$LIB/faketime/libfaketimeMT.so.1`,
      `FAKETIME_TIMESTAMP_FILE=${this.dataDirectory}.clock`,
      "FAKETIME_CACHE_DURATION=1",
      "FAKETIME_DONT_FAKE_MONOTONIC=1",
      "FAKETIME_FORCE_MONOTONIC_FIX=0",
    ];
    // With SIGXFSZ ignored, a write past the file size limit returns an error: see setDiskFull.
    const child = spawnChild([
      "env",
      "--ignore-signal=XFSZ",
      ...(timerLibrary ? fakeClockVariables : []),
      ...variables,
      this.binary,
      ...this.options.arguments,
      ...this.addedArguments,
    ]);
    for (const output of [child.stdout, child.stderr]) {
      output.pipe(createWriteStream(`${this.dataDirectory}.log`, { flags: "a" }));
    }
    this.child = child;
    this.stopSignal = undefined;
    child.on("exit", (code, signal) => {
      this.child = undefined;
      if (!this.stopSignal || (signal && signal !== this.stopSignal)) {
        this.crashes.push(`${this.name} exited with ${String(signal ?? code)}`);
      }
    });
    const isReady = async () => {
      if (!this.child)
        throw new Error(`${this.name} exited at start: see ${this.dataDirectory}.log`);
      return (await sendHttpRequest("GET", this.url + readinessPath)).status === 200;
    };
    if (!(await waitUntil(isReady, START_TIMEOUT_MS))) {
      throw new Error(`${this.name} is not ready after ${START_TIMEOUT_MS} ms`);
    }
    // The loader only warns about a missing preload library.
    const mappings = readFileSync(`/proc/${String(child.pid)}/maps`, "utf8");
    if (timerLibrary && !mappings.includes("libfaketime"))
      throw new Error("libfaketime is missing");
  }

  async stop(signal: "SIGKILL" | "SIGTERM"): Promise<void> {
    if (!this.child) return;
    this.stopSignal = signal;
    this.child.kill(signal);
    await once(this.child, "exit");
  }

  async pauseDuring(action: () => Promise<unknown>): Promise<void> {
    this.child?.kill("SIGSTOP");
    await action();
    this.child?.kill("SIGCONT");
  }

  /** Makes every file write fail. Unlike mounting a small file system, this needs no privilege. */
  setDiskFull(isFull: boolean): void {
    if (!this.child?.pid) return;
    execFileSync("prlimit", [`--pid=${this.child.pid}`, `--fsize=${isFull ? "0" : "unlimited"}:`]);
  }

  setClockOffset(seconds: number): void {
    this.clockOffsetSeconds = seconds;
    const path = `${this.dataDirectory}.clock`;
    writeFileSync(`${path}.new`, `${seconds < 0 ? "" : "+"}${seconds}\n`);
    renameSync(`${path}.new`, path);
  }
}
