// A request of a concurrent transaction inserts three rows into a table with an FTS4 index. If the index merges its
// segments only in the re-execution, that skips the recorded rowid of a later row, and COMMIT conflicts.
// CONTROL=1 sends each insert in its own request.
import { IS_CONTROL, reportVerdict, startCluster } from "../support/harness.js";
import { createDatabase, makeSequence, requireSql, Stream } from "../support/txn_streams.js";

const [node] = (await startCluster({ nodeFlags: ["--idle-transaction-timeout=1m"] })).nodes;
const SCHEMA = `
  CREATE TABLE note (id INTEGER PRIMARY KEY, body TEXT);
  CREATE VIRTUAL TABLE note_index USING fts4(content=note, body);
  CREATE TRIGGER index_note AFTER INSERT ON note
    BEGIN INSERT INTO note_index (docid, body) VALUES (new.id, new.body); END`;
const INSERT = "INSERT INTO note (body) VALUES ('text')";
// FTS4 merges 16 segments, and each insert adds one.
const MAX_OTHER_INSERT_COUNT = 20;

// Returns whether COMMIT fails after `otherInsertCount` commits that each insert one row.
async function conflictsAfterInserts(otherInsertCount) {
  const database = `notes${otherInsertCount}`;
  await createDatabase(node, database);
  await requireSql(node, database, makeSequence(SCHEMA));
  const stream = new Stream(node, database);
  await stream.requireRequests("BEGIN CONCURRENT");
  for (const requests of IS_CONTROL ? [INSERT, INSERT, INSERT] : [[INSERT, INSERT, INSERT]])
    await stream.requireRequests(requests);
  await requireSql(node, database, Array(otherInsertCount).fill(INSERT));
  return (await stream.sendRequests("COMMIT", /* keepOpen= */ false)).errors[0] !== undefined;
}

const conflictingCounts = [];
for (let count = 1; count <= MAX_OTHER_INSERT_COUNT; ++count) {
  if (await conflictsAfterInserts(count)) conflictingCounts.push(count);
}
reportVerdict(
  conflictingCounts.length > 0,
  `COMMIT conflicts after these counts of other inserts: [${conflictingCounts}]`,
);
