// A rollback that follows an R*Tree write leaves the pooled connection in its read transaction. The next deferred
// transaction on it uses the old page cache: it reads stale rows, and its commit overwrites acknowledged commits.
// CONTROL=1 uses an ordinary table in place of the R*Tree.
// Bug id: sql-06.
import {
  IS_CONTROL,
  reportVerdict,
  requirePackage,
  sendAdmin,
  startCluster,
} from "../support/harness.js";
import {
  createDatabase,
  describeResult,
  runRequests,
  runWithoutErrors,
} from "../support/sql_requests.js";

const { createClient } = requirePackage("@libsql/client");
const [node] = (await startCluster({ profile: "express" })).nodes;
const CREATE_BOXES = IS_CONTROL
  ? "CREATE TABLE boxes(id INTEGER PRIMARY KEY, low, high, CHECK (low <= high))"
  : "CREATE VIRTUAL TABLE boxes USING rtree(id, low, high)";
const dropCaches = (database) =>
  sendAdmin(node, "POST", `/databases/${database}/sleep`, { drop_cache: true });

// Scenario 1: one statement fails with a constraint error. No timing is involved.
await createDatabase(node, "rejected");
await runWithoutErrors(node, "rejected", [
  CREATE_BOXES,
  "CREATE TABLE payments(name)",
  "INSERT INTO payments VALUES ('first')",
]);
const openStream = () => runWithoutErrors(node, "rejected", "BEGIN", { keepOpen: true });
const otherStream = await openStream();
await runWithoutErrors(node, "rejected", "SELECT * FROM payments");
const rejected = await runRequests(
  node,
  "rejected",
  "INSERT INTO boxes VALUES (1, 0, 1), (2, 5, 1)",
);
if (rejected.errors[0]?.code !== "SQLITE_CONSTRAINT")
  throw new Error(`expected SQLITE_CONSTRAINT: ${rejected.text}`);
const lastStream = await openStream();
await runWithoutErrors(node, "rejected", ["INSERT INTO payments VALUES ('second')", "COMMIT"], {
  baton: otherStream.baton,
});
await runWithoutErrors(node, "rejected", ["INSERT INTO payments VALUES ('third')", "COMMIT"], {
  baton: lastStream.baton,
});
await dropCaches("rejected");
const payments = await describeResult(node, "rejected", "SELECT group_concat(name) FROM payments");

// Scenario 2: no statement fails. Concurrent transactions run on a database that has just woken.
await createDatabase(node, "cold");
await runWithoutErrors(node, "cold", [
  CREATE_BOXES,
  "CREATE TABLE payments(id INTEGER PRIMARY KEY)",
  "CREATE TABLE places(id INTEGER PRIMARY KEY, visit_count, photo)",
  "WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 10000) INSERT INTO places SELECT i, 0, randomblob(2000) FROM s",
]);
const client = createClient({ url: `${node.url}/db/cold/` });
const acknowledgedIds = [];
let nextId = 1;
let corruptionErrorCount = 0;
for (let round = 0; round < 5; round++) {
  await dropCaches("cold");
  await Promise.all(
    Array.from({ length: 8 }, async () => {
      for (let index = 0; index < 10; index++) {
        const id = nextId++;
        try {
          await client.executeMultiple(`BEGIN; INSERT INTO payments VALUES (${id}); INSERT INTO boxes VALUES (${id}, ${id}, ${id + 1});
          UPDATE places SET visit_count = visit_count + 1 WHERE id = ${1 + ((id * 7919) % 10000)}; COMMIT`);
          acknowledgedIds.push(id);
        } catch (error) {
          if (/CORRUPT|malformed/.test(`${error.code} ${error.message}`)) corruptionErrorCount++;
        }
      }
    }),
  );
}
if (acknowledgedIds.length === 0) throw new Error("no transaction was acknowledged");
await dropCaches("cold");
const storedIds = new Set(
  (await runWithoutErrors(node, "cold", "SELECT id FROM payments")).rows[0].map(([id]) =>
    Number(id),
  ),
);
const lostCount = acknowledgedIds.filter((id) => !storedIds.has(id)).length;

reportVerdict(
  payments !== '[["first,second,third"]]' || lostCount > 0 || corruptionErrorCount > 0,
  `after a rejected insert, payments of first,second,third: ${payments}; cold transactions lost: ${lostCount} of ${acknowledgedIds.length} acknowledged, SQLITE_CORRUPT: ${corruptionErrorCount}`,
);
