import { rmSync } from "node:fs";

const REMOVAL_TIMEOUT_MS = 60_000;

/**
 * The store of a killed `wakedb dev` can still create files. The `maxRetries` of `rmSync` repeats
 * only the `rmdir`, so this lists the directory again.
 */
export function removeDirectory(directory) {
  const deadline = Date.now() + REMOVAL_TIMEOUT_MS;
  for (;;) {
    try {
      return rmSync(directory, { recursive: true, force: true });
    } catch (error) {
      if (error.code !== "ENOTEMPTY" || Date.now() > deadline) throw error;
    }
  }
}
