// `drizzle-kit push` with the dialect sqlite rebuilds a table without a transaction. Its DROP TABLE must fail if a row
// was inserted after the copy, and succeed otherwise. CONTROL=1 omits that insert.
// Bug id: client-78.
import { once } from "node:events";
import fs from "node:fs";
import http from "node:http";
import { buffer } from "node:stream/consumers";
import { createDatabase, runStatements } from "../support/client_helpers.js";
import * as harness from "../support/harness.js";

const cluster = await harness.startCluster({ profile: "express" });

/** Describes the outcome of a push that rebuilds a table of one row. */
async function pushSchema(database, dialect, hasConcurrentWrite) {
  const insertSql = "INSERT INTO orders(total) VALUES (1)";
  const { owner } = await createDatabase(cluster, database, [
    "CREATE TABLE orders(id integer PRIMARY KEY NOT NULL, total integer)",
    insertSql,
  ]);
  const proxy = http.createServer(async (request, response) => {
    const body = await buffer(request);
    if (hasConcurrentWrite && body.includes("DROP TABLE"))
      await runStatements(owner, database, insertSql);
    http
      .request(
        owner.url + request.url,
        { method: request.method, headers: request.headers },
        (reply) => reply.pipe(response.writeHead(reply.statusCode, reply.headers)),
      )
      .end(body);
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  const url = `http://127.0.0.1:${proxy.address().port}/db/${database}/`;
  const directory = harness.createTemporaryDirectory();
  fs.symlinkSync(`${harness.PROJECT_DIRECTORY}/node_modules`, `${directory}/node_modules`);
  fs.writeFileSync(
    `${directory}/drizzle.config.json`,
    JSON.stringify({ dialect, schema: "./schema.ts", dbCredentials: { url, authToken: "any" } }),
  );
  fs.writeFileSync(
    `${directory}/schema.ts`,
    `import { integer, sqliteTable, text } from "drizzle-orm/sqlite-core";
    export const orders = sqliteTable("orders", {
      id: integer().primaryKey({ autoIncrement: true }), total: text() });`,
  );
  const child = harness.spawnProcess(
    [process.execPath, "node_modules/drizzle-kit/bin.cjs", "push", "--force"],
    `${directory}/log`,
    {},
    { cwd: directory },
  );
  const [exitCode] = await once(child, "exit");
  const [rows] = await runStatements(owner, database, "SELECT id FROM orders");
  const isExplained = fs.readFileSync(`${directory}/log`, "utf8").includes('dialect "turso"');
  return `exit code ${exitCode}, ${rows.length} rows${isExplained ? ", explained" : ""}`;
}

const outcomes = await Promise.all([
  pushSchema("busy", "sqlite", !harness.IS_CONTROL),
  pushSchema("idle", "sqlite", false),
  pushSchema("transactional", "turso", true),
]);
const expectedOutcomes = [
  harness.IS_CONTROL ? "exit code 0, 1 rows" : "exit code 1, 2 rows, explained",
  "exit code 0, 1 rows",
  "exit code 0, 2 rows",
];
harness.reportVerdict(String(outcomes) !== String(expectedOutcomes), outcomes.join("; "));
