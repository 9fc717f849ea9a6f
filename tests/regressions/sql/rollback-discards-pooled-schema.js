// ROLLBACK leaves a transaction's schema changes in the pooled connection if a later ALTER TABLE failed and one more
// statement ran. CONTROL=1 omits the statement that fails.
// Bug id: pool-02.
import { IS_CONTROL, reportVerdict, sendAdmin, startCluster } from "../support/harness.js";
import {
  createDatabase,
  describeResult,
  runRequests,
  runWithoutErrors,
} from "../support/sql_requests.js";

const [node] = (await startCluster()).nodes;
const SCHEMA = [
  "CREATE TABLE users(name, phone, email)",
  "INSERT INTO users VALUES ('ann', '555', 'ann@a')",
];
const beginTransaction = async (database) =>
  (await runWithoutErrors(node, database, "BEGIN", { keepOpen: true })).baton;

async function rollBackMigration(database, firstSql) {
  const secondSql = IS_CONTROL ? "SELECT 1" : "ALTER TABLE users RENAME COLUMN email TO name";
  const { errors } = await runRequests(node, database, [
    "BEGIN",
    firstSql,
    secondSql,
    "SELECT count(*) FROM users",
    "ROLLBACK",
  ]);
  if (errors.some((error, index) => Boolean(error) !== (index === 2 && !IS_CONTROL)))
    throw new Error(`unexpected errors: ${JSON.stringify(errors)}`);
}

// Scenario 1: one client repeats the statement that was rolled back, on a new stream.
await createDatabase(node, "retried");
await runWithoutErrors(node, "retried", SCHEMA);
await rollBackMigration("retried", "ALTER TABLE users ADD COLUMN city");
const retryResult = await describeResult(node, "retried", "ALTER TABLE users ADD COLUMN city");

// Scenario 2: another connection commits one schema change before the first connection is used again.
await createDatabase(node, "overlapped");
await runWithoutErrors(node, "overlapped", SCHEMA);
const baton = await beginTransaction("overlapped");
await rollBackMigration("overlapped", "ALTER TABLE users DROP COLUMN phone");
await runWithoutErrors(node, "overlapped", ["CREATE TABLE notes(body)", "COMMIT"], { baton });
const email = await describeResult(
  node,
  "overlapped",
  "SELECT email FROM users WHERE name = 'ann'",
);
// Two overlapping transactions use both pooled connections.
const batons = {
  bob: await beginTransaction("overlapped"),
  cat: await beginTransaction("overlapped"),
};
for (const [name, streamBaton] of Object.entries(batons)) {
  await runWithoutErrors(
    node,
    "overlapped",
    [`INSERT INTO users(name, email) VALUES ('${name}', '${name}@a')`, "COMMIT"],
    { baton: streamBaton },
  );
}
await sendAdmin(node, "POST", "/databases/overlapped/sleep", { drop_cache: true });
const storedRows = await describeResult(
  node,
  "overlapped",
  "SELECT name, phone, email FROM users WHERE name != 'ann' ORDER BY name",
);

reportVerdict(
  retryResult !== "[]" ||
    email !== '[["ann@a"]]' ||
    storedRows !== '[["bob",null,"bob@a"],["cat",null,"cat@a"]]',
  `repeated ADD COLUMN: ${retryResult}; ann's email: ${email}; stored (name, phone, email): ${storedRows}`,
);
