// If a migration renames a column and rebuilds its table, drizzle-kit copies the rows with
// SELECT "new_name". libSQL refuses that, and the migration rolls back. wakedb takes the unknown
// identifier for a string, and overwrites every value with it. CONTROL=1 omits the rebuild.
// Bug id: client-72.
import { spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import path from "node:path";
import { createDatabase } from "../support/client_helpers.js";
import * as harness from "../support/harness.js";

const { IS_CONTROL, PROJECT_DIRECTORY, reportVerdict, requirePackage } = harness;
const formatSchema = (columnName, constraints) => `
  import { sql } from "drizzle-orm";
  import { check, integer, sqliteTable, text } from "drizzle-orm/sqlite-core";
  export const users = sqliteTable(
    "users", { id: integer().primaryKey(), ${columnName}: text() }, () => [${constraints}]);`;

/** `script` provides the terminal on which drizzle-kit asks whether the column was renamed. */
async function migrateSchema(directory, schema) {
  fs.writeFileSync(path.join(directory, "schema.ts"), schema);
  const program = `${process.execPath} node_modules/drizzle-kit/bin.cjs`;
  const command = `stty cols 200; ${program} generate && ${program} migrate; echo exit code $?`;
  const child = spawn("script", ["-qc", command, "/dev/null"], { cwd: directory, timeout: 60000 });
  let output = "";
  let hasAnswered = false;
  child.stdout.on("data", async (text) => {
    output += text;
    if (hasAnswered || !output.includes("rename column")) return;
    hasAnswered = true;
    for (const key of ["\x1b[B", "\r"]) await harness.sleep(300).then(() => child.stdin.write(key));
  });
  await once(child, "close");
  const outcome = /exit code \d+/.exec(output)?.[0];
  if (!outcome) throw new Error(`unexpected output of drizzle-kit: ${output}`);
  return outcome;
}

async function renameColumn(url) {
  const directory = harness.createTemporaryDirectory();
  fs.symlinkSync(path.join(PROJECT_DIRECTORY, "node_modules"), `${directory}/node_modules`);
  const config = {
    dialect: "turso",
    schema: "./schema.ts",
    dbCredentials: { url, authToken: "x" },
  };
  fs.writeFileSync(path.join(directory, "drizzle.config.json"), JSON.stringify(config));
  const client = requirePackage("@libsql/client").createClient({ url });
  await migrateSchema(directory, formatSchema("name", ""));
  await client.execute("INSERT INTO users VALUES (1, 'Ada'), (2, 'Grace')");
  const constraints = IS_CONTROL ? "" : 'check("positive_id", sql`id > 0`)';
  const outcome = await migrateSchema(directory, formatSchema("full_name", constraints));
  const { rows } = await client.execute("SELECT * FROM users");
  return { outcome, names: rows.map((row) => row[1]).join() };
}

const { owner } = await createDatabase(await harness.startCluster(), "shop", "SELECT 1");
console.log("libSQL file:", await renameColumn(`file:${harness.createTemporaryDirectory()}/a.db`));
const { outcome, names } = await renameColumn(`${owner.url}/db/shop/`);
reportVerdict(names !== "Ada,Grace", `drizzle-kit reports "${outcome}"; the names are ${names}`);
