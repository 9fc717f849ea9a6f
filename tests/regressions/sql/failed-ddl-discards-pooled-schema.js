// A schema change that fails inside a transaction, followed by COMMIT, leaves its schema in the pooled connection.
// After one more schema change on another connection, other streams read and write with that schema.
// CONTROL=1 omits the statement that fails.
// Bug id: sql-03.
import { IS_CONTROL, reportVerdict, sendAdmin, startCluster } from "../support/harness.js";
import {
  createDatabase,
  describeResult,
  runRequests,
  runWithoutErrors,
} from "../support/sql_requests.js";

const [node] = (await startCluster()).nodes;

// Two migrations overlap: the second has sent BEGIN before the first runs.
async function runMigrations(database, failingSql, laterSql) {
  const { baton } = await runWithoutErrors(node, database, "BEGIN", { keepOpen: true });
  const first = await runRequests(node, database, [
    "BEGIN",
    IS_CONTROL ? "SELECT 1" : failingSql,
    "COMMIT",
  ]);
  if (Boolean(first.errors[1]) === IS_CONTROL || first.errors[2])
    throw new Error(`unexpected errors: ${JSON.stringify(first.errors)}`);
  await runWithoutErrors(node, database, [laterSql, "COMMIT"], { baton });
}

// Two overlapping transactions use both pooled connections.
async function insertOnTwoStreams(database, statements) {
  const streams = [];
  for (const sql of statements)
    streams.push({
      sql,
      baton: (await runWithoutErrors(node, database, "BEGIN", { keepOpen: true })).baton,
    });
  for (const { sql, baton } of streams)
    await runWithoutErrors(node, database, [sql, "COMMIT"], { baton });
  await sendAdmin(node, "POST", `/databases/${database}/sleep`, { drop_cache: true });
}

await createDatabase(node, "columns");
await runWithoutErrors(node, "columns", [
  "CREATE TABLE users(name, phone, email)",
  "INSERT INTO users VALUES ('ann', '555', 'ann@a')",
  "CREATE VIEW phones AS SELECT phone FROM users",
]);
await runMigrations("columns", "ALTER TABLE users DROP COLUMN phone", "CREATE TABLE notes(body)");
const email = await describeResult(node, "columns", "SELECT email FROM users WHERE name = 'ann'");
await insertOnTwoStreams(
  "columns",
  ["bob", "cat"].map((name) => `INSERT INTO users(name, email) VALUES ('${name}', '${name}@a')`),
);
const storedRows = await describeResult(
  node,
  "columns",
  "SELECT name, phone, email FROM users WHERE name != 'ann' ORDER BY name",
);

await createDatabase(node, "indexes");
await runWithoutErrors(node, "indexes", "CREATE TABLE users(name, email)");
await runMigrations(
  "indexes",
  "CREATE VIRTUAL TABLE embeddings USING vec0(v)",
  "CREATE UNIQUE INDEX users_email ON users(email)",
);
await insertOnTwoStreams(
  "indexes",
  ["bob", "cat"].map((name) => `INSERT INTO users(name, email) VALUES ('${name}', '${name}@a')`),
);
const foundCount = await describeResult(
  node,
  "indexes",
  "SELECT count(*) FROM users WHERE email IN ('bob@a', 'cat@a')",
);
const integrity = await describeResult(node, "indexes", "PRAGMA integrity_check");

reportVerdict(
  email !== '[["ann@a"]]' ||
    storedRows !== '[["bob",null,"bob@a"],["cat",null,"cat@a"]]' ||
    foundCount !== '[["2"]]' ||
    integrity !== '[["ok"]]',
  `ann's email: ${email}; stored (name, phone, email): ${storedRows}; found through the index, of 2: ${foundCount}; integrity_check: ${integrity}`,
);
