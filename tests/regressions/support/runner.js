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
const CONCURRENCY = Math.ceil(Number(process.env.JOBS ?? availableParallelism()) / 3);

/** Node also exits with 1 after a syntax or import error, so the last line must agree. */
export function parseVerdict(exitCode, output) {
  const lastLine = output.trimEnd().split("\n").at(-1);
  if (exitCode === 0 && lastLine.startsWith("PASS: ")) return "pass";
  if (exitCode === 1 && lastLine.startsWith("FAIL: ")) return "fail";
  return "harness error";
}

/** `args` are those of the `node` command. */
export function runScript(...args) {
  const options = { timeout: SCRIPT_TIMEOUT_MS, maxBuffer: 2 ** 26 };
  return new Promise((resolve) => {
    execFile(process.execPath, args, options, (error, stdout, stderr) => {
      const verdict = parseVerdict(error ? error.code : 0, stdout);
      resolve({ verdict, output: `${stderr.slice(-2000)}${stdout.slice(-4000)}` });
    });
  });
}

function getSuiteName(directoryName, fileName) {
  if (fileName.endsWith(".manual.js")) return "manual";
  if (directoryName === "open") return "open";
  return fileName.endsWith(".slow.js") ? "slow" : "quick";
}

/** Returns the paths, relative to ROOT_DIRECTORY, of the suite "quick", "slow", "open" or "manual". */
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

/** Returns why the verdict fails the script's test, or undefined. */
export function findVerdictError(verdict, { isOpen = false, isIntermittent = false }) {
  if (verdict === "harness error") return "the script gave no verdict";
  if (!isOpen) return verdict === "pass" ? undefined : "the script failed";
  if (verdict === "fail" || isIntermittent) return undefined;
  return "the script of this open bug passed: if the bug is gone, move it out of open/";
}

/**
 * Runs the scripts of `suiteNames` in one pool. Those in `longestScripts` start first, in that order, so that
 * none runs alone at the end. The scripts of the open bugs `intermittentBugIds` may also pass.
 */
export function registerScripts(suiteNames, { longestScripts = [], intermittentBugIds = [] } = {}) {
  const scriptPaths = suiteNames.flatMap(listScripts);
  const firstPaths = longestScripts.filter((scriptPath) => scriptPaths.includes(scriptPath));
  describe(`regressions/${suiteNames.join(", ")}`, { concurrency: CONCURRENCY }, () => {
    for (const scriptPath of new Set([...firstPaths, ...scriptPaths])) {
      it(scriptPath, async (context) => {
        const isOpen = scriptPath.startsWith("open/");
        const isIntermittent = intermittentBugIds.some((id) =>
          scriptPath.startsWith(`open/${id}-`),
        );
        const { verdict, output } = await runScript(join(ROOT_DIRECTORY, scriptPath));
        const error = findVerdictError(verdict, { isOpen, isIntermittent });
        if (error) assert.fail(`${error}\n${output}`);
        if (isOpen) context.todo(`open bug: ${verdict === "fail" ? "failed" : "passed this time"}`);
      });
    }
  });
}
