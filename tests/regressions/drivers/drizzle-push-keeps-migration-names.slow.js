// `drizzle-kit push --force` drops wakedb_migrations, so a repeated job applies its migration again.
// CONTROL=1 omits that push.
// Bug id: user-502.
import { spawnSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";

import {
  createTemporaryDirectory,
  IS_CONTROL,
  PROJECT_DIRECTORY,
  reportVerdict,
  startCluster,
} from "../support/harness.js";
import { createDatabase, runWithoutErrors } from "../support/sql_requests.js";
import { runMigrationJob } from "../support/user_cli.js";

const [node] = (await startCluster()).nodes;
await createDatabase(node, "tenant-1");

const directory = createTemporaryDirectory();
fs.symlinkSync(path.join(PROJECT_DIRECTORY, "node_modules"), path.join(directory, "node_modules"));
fs.writeFileSync(
  path.join(directory, "schema.js"),
  `import { integer, sqliteTable } from "drizzle-orm/sqlite-core";
   export const account = sqliteTable("account", { id: integer().primaryKey(), balance: integer() });`,
);
fs.writeFileSync(
  path.join(directory, "drizzle.config.json"),
  JSON.stringify({
    dialect: "turso",
    schema: "schema.js",
    dbCredentials: { url: `${node.url}/db/tenant-1/` },
  }),
);
function pushSchema() {
  const argv = [
    "node_modules/drizzle-kit/bin.cjs",
    "push",
    "--force",
    "--config=drizzle.config.json",
  ];
  const { stdout, stderr } = spawnSync(process.execPath, argv, { cwd: directory, timeout: 60000 });
  console.log(`${stdout}${stderr}`.trim().split("\n").at(-1));
}
const convertToCents = () =>
  runMigrationJob(node, "to-cents", "UPDATE account SET balance = balance * 100;", "tenant-");

pushSchema();
await runWithoutErrors(node, "tenant-1", "INSERT INTO account VALUES (1, 5)");
const firstJob = convertToCents();
if (firstJob.exitCode !== 0) throw new Error(`the first job failed: ${firstJob.output}`);
// The schema file is unchanged.
if (!IS_CONTROL) pushSchema();
const secondJob = convertToCents();

const { rows } = await runWithoutErrors(node, "tenant-1", "SELECT balance FROM account");
const balance = Number(rows[0][0][0]);
reportVerdict(
  balance !== 500,
  `balance is ${balance}, expected 500; the repeated job has exit code ${secondJob.exitCode}`,
);
