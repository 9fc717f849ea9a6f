// SQLite draws its journal's nonce and the names of duplicate columns from the generator behind uuid() and random().
// The re-execution of a concurrent transaction draws them at other positions, so its COMMIT conflicts although no commit
// has changed anything that it read. CONTROL=1 uses an UPDATE that changes a byte, and a view of five tables.
import { IS_CONTROL, reportVerdict, startCluster } from "../support/harness.js";
import { createDatabase, makeSequence, requireSql, Stream } from "../support/txn_streams.js";

const [node] = (await startCluster({ nodeFlags: ["--idle-transaction-timeout=1m"] })).nodes;
const ATTEMPT_COUNT = 10;

// Neither transaction reads the row that both overwrite.
async function conflictsAfterBlindWrite(database) {
  await createDatabase(node, database);
  await requireSql(
    node,
    database,
    makeSequence(`CREATE TABLE account AS SELECT '${IS_CONTROL ? "new" : "on"}' AS state;
      CREATE TABLE event (id TEXT DEFAULT (uuid()), kind TEXT)`),
  );
  const stream = new Stream(node, database);
  await stream.requireRequests(["BEGIN CONCURRENT", "UPDATE account SET state = 'on'"]);
  await stream.requireRequests(
    "INSERT INTO event (kind) VALUES ('enabled'), ('notified') RETURNING id",
  );
  await requireSql(node, database, "UPDATE account SET state = 'no'");
  return (await stream.sendRequests("COMMIT", /* keepOpen= */ false)).errors[0] !== undefined;
}

// The only client runs two transactions. Each table of the view has a column `id`.
async function conflictsWithoutOtherWriter(database) {
  const sources = [..."abcdef"].slice(IS_CONTROL ? 1 : 0).map((alias) => `item AS ${alias}`);
  await createDatabase(node, database);
  await requireSql(
    node,
    database,
    makeSequence(`CREATE TABLE item AS SELECT 1 AS id; CREATE TABLE audit (kind TEXT);
      CREATE VIEW report AS SELECT * FROM ${sources.join(", ")}`),
  );
  for (let index = 0; index < 2; ++index) {
    const stream = new Stream(node, database);
    await stream.requireRequests([
      "BEGIN CONCURRENT",
      "SELECT * FROM report",
      "INSERT INTO audit VALUES ('read')",
    ]);
    if ((await stream.sendRequests("COMMIT", /* keepOpen= */ false)).errors[0]) return true;
  }
  return false;
}

let [blindWriteCount, viewCount] = [0, 0];
for (let index = 0; index < ATTEMPT_COUNT; ++index) {
  blindWriteCount += await conflictsAfterBlindWrite(`blind${index}`);
  viewCount += await conflictsWithoutOtherWriter(`view${index}`);
}
reportVerdict(
  blindWriteCount + viewCount > 0,
  `of ${ATTEMPT_COUNT} attempts, ${blindWriteCount} conflicted after a blind write, and ${viewCount} without another writer`,
);
