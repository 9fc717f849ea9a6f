import { execFile, type ExecFileException } from "node:child_process";
import { CONNECTION_FAILED, type RequestError } from "../../history.js";
import { type Random, REQUEST_TIMEOUT_MS, TIMEOUT_ERROR } from "../../support.js";
import type { Endpoint } from "../endpoint.js";
import type { Recorder } from "../recorder.js";
import { buildAppend, buildTotalUpdate } from "../schema.js";
import { decodeResult } from "../sql-client.js";

const RETRYABLE_EXIT_CODE = 75;

/** Runs a transaction with `wakedb shell`, which reads WAKEDB_TOKEN. Returns whether it committed. */
export async function runShellTransaction(
  binary: string,
  { url }: Endpoint,
  database: string,
  recorder: Recorder,
  random: Random,
): Promise<boolean> {
  const writeId = recorder.allocateWriteId();
  const body = `${buildAppend(writeId, 10, false)}; ${buildTotalUpdate(writeId)};`;
  const script = random.drawElement([[`BEGIN; ${body} COMMIT;`], ["--migration", body]]);
  const start = performance.now();
  const outcome = await new Promise<ReturnType<typeof decodeResult>>((resolve) => {
    const flags = ["shell", "--json", `--url=${url}`, database, ...script];
    execFile(binary, flags, { timeout: REQUEST_TIMEOUT_MS }, (exit, stdout, stderr) => {
      if (exit) return resolve({ error: convertExit(exit, stderr) });
      const row = /"length":(\d+),"hash":(\d+)/.exec(stdout)?.slice(1).map(Number);
      resolve(decodeResult({ row }));
    });
  });
  recorder.recordEvent({
    type: "write",
    source: "driver",
    driver: "shell",
    form: "interactive",
    database,
    node: url,
    start,
    end: performance.now(),
    writeId,
    isCommitAttempted: true,
    ...outcome,
  });
  return !outcome.error;
}

function convertExit({ code, killed, signal }: ExecFileException, message: string): RequestError {
  if (killed) return TIMEOUT_ERROR;
  if (code === RETRYABLE_EXIT_CODE) return { code: "UNAVAILABLE", message };
  // Exit code 1 includes an unknown outcome.
  return { code: code === 1 ? CONNECTION_FAILED : `EXIT_${String(code ?? signal)}`, message };
}
