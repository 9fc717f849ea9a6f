// Under transaction_mode = concurrent, an upgrade repeats BEGIN as BEGIN IMMEDIATE, which has other results on a stream
// with PRAGMA query_only and on an empty database. The only client then gets SQLITE_BUSY_SNAPSHOT.
// CONTROL=1 uses transaction_mode = locking.
import { IS_CONTROL, reportVerdict, startCluster } from "../support/harness.js";
import { createDatabase, requireSql, Stream } from "../support/txn_streams.js";

const [node] = (await startCluster({ nodeFlags: ["--idle-transaction-timeout=1m"] })).nodes;
const settings = { transaction_mode: IS_CONTROL ? "locking" : "concurrent" };

// Returns the code of the first error.
async function runRequests(database, requests) {
  const stream = new Stream(node, database);
  let code;
  for (const request of requests) {
    const response = await stream.sendRequests(request);
    code =
      response.status === 200 ? response.errors.find(Boolean)?.code : `status ${response.status}`;
    if (code) break;
  }
  await stream.closeStream();
  return code;
}

await createDatabase(node, "shop", settings);
await requireSql(node, "shop", "CREATE TABLE item AS SELECT 1 AS id");
await createDatabase(node, "empty", settings);
const QUERY = "SELECT id FROM item";
// Four of these exceed the record's limit of 1 MiB.
const LONG_QUERY = `SELECT id FROM item WHERE id <> '${"x".repeat(300_000)}'`;
const codes = {
  longRead: await runRequests("shop", [
    "PRAGMA query_only = ON",
    "BEGIN",
    ...Array(4).fill(LONG_QUERY),
    "COMMIT",
  ]),
  readAfterCommit: await runRequests("shop", [
    "PRAGMA query_only = ON",
    "BEGIN",
    QUERY,
    [QUERY, "COMMIT", QUERY],
  ]),
  firstMigration: await runRequests("empty", [
    "BEGIN",
    "PRAGMA page_count",
    "CREATE TABLE item (id)",
    "COMMIT",
  ]),
};
reportVerdict(
  Object.values(codes).some(Boolean),
  `the errors of the only client are ${JSON.stringify(codes)}`,
);
