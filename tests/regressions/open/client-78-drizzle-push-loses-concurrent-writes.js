// `drizzle-kit push` with the dialect sqlite rebuilds an unreferenced table without a transaction, so
// it drops the rows that are inserted meanwhile. CONTROL=1 uses the dialect turso.
import { once } from "node:events";
import fs from "node:fs";
import { createDatabase, runStatements } from "../support/client_helpers.js";
import * as harness from "../support/harness.js";

const { owner } = await createDatabase(
  await harness.startCluster({ profile: "express" }),
  "shop",
  "CREATE TABLE orders(id integer PRIMARY KEY NOT NULL, total integer)",
);
const directory = harness.createTemporaryDirectory();
fs.symlinkSync(`${harness.PROJECT_DIRECTORY}/node_modules`, `${directory}/node_modules`);
fs.writeFileSync(
  `${directory}/drizzle.config.json`,
  JSON.stringify({
    dialect: harness.IS_CONTROL ? "turso" : "sqlite",
    schema: "./schema.ts",
    dbCredentials: { url: `${owner.url}/db/shop/`, authToken: "unchecked" },
  }),
);
fs.writeFileSync(
  `${directory}/schema.ts`,
  `import { integer, sqliteTable } from "drizzle-orm/sqlite-core";
  export const orders = sqliteTable("orders", {
    id: integer().primaryKey({ autoIncrement: true }), total: integer() });`,
);
const child = harness.spawnProcess(
  [process.execPath, "node_modules/drizzle-kit/bin.cjs", "push"],
  `${directory}/log`,
  {},
  { cwd: directory },
);
let acknowledgedCount = 0;
async function insertRows() {
  while (child.exitCode === null && child.signalCode === null) {
    const { status, errors } = await harness.runPipeline(
      owner,
      "shop",
      "INSERT INTO orders(total) VALUES (1)",
    );
    if (status === 200 && !errors.some(Boolean)) acknowledgedCount++;
  }
}
await Promise.all([once(child, "exit"), ...Array.from({ length: 4 }, insertRows)]);
console.log(fs.readFileSync(`${directory}/log`, "utf8").trim().split("\n").at(-1));
const [rows] = await runStatements(owner, "shop", "SELECT id FROM orders");
harness.reportVerdict(
  rows.length < acknowledgedCount,
  `exit code ${child.exitCode}; ${rows.length} of ${acknowledgedCount} acknowledged rows remain`,
);
