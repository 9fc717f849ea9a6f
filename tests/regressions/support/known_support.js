// Shared by the reproductions of known defects: a time limit, polling, and nodes that run with known_preload.c.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { fileURLToPath } from "node:url";
import { WAKEDB, createTemporaryDirectory, sleep } from "./harness.js";

setTimeout(() => {
  throw new Error("the reproduction exceeded 170 s");
}, 170000);

/** Returns the path of a script that executes the unchanged binary with known_preload.c and `variables`. */
export function buildPreloadLauncher(variables) {
  const directory = createTemporaryDirectory(),
    libraryPath = path.join(directory, "preload.so"),
    launcherPath = path.join(directory, "launcher");
  execFileSync("cc", [
    "-shared",
    "-fPIC",
    "-O2",
    "-o",
    libraryPath,
    fileURLToPath(new URL("known_preload.c", import.meta.url)),
  ]);
  const assignments = Object.entries({ ...variables, LD_PRELOAD: libraryPath })
    .map(([name, value]) => `${name}='${value}'`)
    .join(" ");
  fs.writeFileSync(launcherPath, `#!/bin/sh\nulimit -c 0\n${assignments} exec '${WAKEDB}' "$@"\n`, {
    mode: 0o755,
  });
  return launcherPath;
}

/** Returns whether `predicate` became true within `timeoutMs`. */
export async function pollUntil(predicate, timeoutMs, intervalMs = 250) {
  for (const deadline = Date.now() + timeoutMs; !(await predicate()); await sleep(intervalMs)) {
    if (Date.now() > deadline) return false;
  }
  return true;
}
