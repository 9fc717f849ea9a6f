// Runs each script of a directory as a test. See docs/testing.md.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { existsSync, readdirSync } from "node:fs";
import { availableParallelism } from "node:os";
import { join } from "node:path";
import { describe, it } from "node:test";
import { fileURLToPath } from "node:url";

const ROOT_DIRECTORY = fileURLToPath(new URL("..", import.meta.url));
const SCRIPT_TIMEOUT_MS = 900_000;
// A script runs a cluster, and most of its time is spent waiting.
const CONCURRENCY = Math.ceil(Number(process.env.JOBS ?? availableParallelism()) / 4);

/** Node also exits with 1 after a syntax or import error, so the last line must agree. */
export function parseVerdict(exitCode, output) {
  const lastLine = output.trimEnd().split("\n").at(-1);
  if (exitCode === 0 && lastLine.startsWith("PASS: ")) return "pass";
  if (exitCode === 1 && lastLine.startsWith("FAIL: ")) return "fail";
  return "harness error";
}

function runScript(scriptPath) {
  const options = { timeout: SCRIPT_TIMEOUT_MS, maxBuffer: 2 ** 26 };
  return new Promise((resolve) => {
    execFile(process.execPath, [scriptPath], options, (error, stdout, stderr) => {
      const verdict = parseVerdict(error ? error.code : 0, stdout);
      resolve({ verdict, output: `${stderr.slice(-2000)}${stdout.slice(-4000)}` });
    });
  });
}

/** With `expectsFailure`, a script may also pass, because some bugs depend on timing. */
export function registerScripts(directoryName, { expectsFailure = false } = {}) {
  const directory = join(ROOT_DIRECTORY, directoryName);
  describe(`regressions/${directoryName}`, { concurrency: CONCURRENCY }, () => {
    // Git keeps no empty directory.
    for (const fileName of existsSync(directory) ? readdirSync(directory) : []) {
      it(fileName, async (context) => {
        const { verdict, output } = await runScript(join(directory, fileName));
        if (expectsFailure && verdict === "fail")
          return context.todo("open bug: failed as expected");
        assert.equal(verdict, "pass", output);
        if (expectsFailure) context.diagnostic("the script of this open bug passed");
      });
    }
  });
}
