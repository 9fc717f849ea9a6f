// Runs the command line against one node.
import { spawnSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";

import { createTemporaryDirectory, WAKEDB } from "./harness.js";

/** Returns the exit code, and stdout followed by stderr. `input` is sent to stdin. */
export function runCommand(node, args, input = "") {
  const { status, stdout, stderr } = spawnSync(WAKEDB, args, {
    env: { PATH: process.env.PATH, WAKEDB_URL: node.url },
    input,
    encoding: "utf8",
    timeout: 60000,
  });
  if (status === null) throw new Error(`wakedb ${args.join(" ")} has no exit code`);
  return { exitCode: status, output: `${stdout}${stderr}`.trim() };
}

/** Runs `wakedb job migrate` with `sql` on the databases whose names start with `prefix`. */
export function runMigrationJob(node, migrationName, sql, prefix) {
  const filePath = path.join(createTemporaryDirectory(), "migration.sql");
  fs.writeFileSync(filePath, sql);
  return runCommand(node, ["job", "migrate", migrationName, filePath, "--prefix", prefix]);
}
