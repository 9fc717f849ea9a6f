// Runs each script of a suite as a test. See docs/testing.md.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readdirSync } from "node:fs";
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

function getSuiteName(directoryName, fileName) {
  if (directoryName === "open") return "open";
  return fileName.endsWith(".slow.js") ? "slow" : "quick";
}

/** Returns the paths, relative to ROOT_DIRECTORY, of the suite "quick", "slow" or "open". */
function listScripts(suiteName) {
  return readdirSync(ROOT_DIRECTORY, { withFileTypes: true })
    .filter((entry) => entry.isDirectory() && entry.name !== "support")
    .flatMap(({ name }) =>
      readdirSync(join(ROOT_DIRECTORY, name))
        .filter((fileName) => fileName.endsWith(".js"))
        .filter((fileName) => getSuiteName(name, fileName) === suiteName)
        .map((fileName) => join(name, fileName)),
    );
}

/** With `expectsFailure`, a script may also pass, because some bugs depend on timing. */
export function registerScripts(suiteName, { expectsFailure = false } = {}) {
  describe(`regressions/${suiteName}`, { concurrency: CONCURRENCY }, () => {
    for (const scriptPath of listScripts(suiteName)) {
      it(scriptPath, async (context) => {
        const { verdict, output } = await runScript(join(ROOT_DIRECTORY, scriptPath));
        if (expectsFailure && verdict === "fail")
          return context.todo("open bug: failed as expected");
        assert.equal(verdict, "pass", output);
        if (expectsFailure) context.diagnostic("the script of this open bug passed");
      });
    }
  });
}
