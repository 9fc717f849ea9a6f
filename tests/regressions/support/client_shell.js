import { spawn } from "node:child_process";
import { once } from "node:events";
import { text } from "node:stream/consumers";

import { WAKEDB } from "./harness.js";

/** Pipes `script` into `wakedb shell`. Returns { exitCode, stdout, stderr }. */
export async function runShell(url, database, script, flags = []) {
  const child = spawn(WAKEDB, ["shell", database, "--url", url, ...flags], {
    env: { PATH: process.env.PATH },
  });
  child.stdin.on("error", () => {}).end(script);
  const [stdout, stderr, [exitCode]] = await Promise.all([
    text(child.stdout),
    text(child.stderr),
    once(child, "close"),
  ]);
  return { exitCode, stdout, stderr };
}
