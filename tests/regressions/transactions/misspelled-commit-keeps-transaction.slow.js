// A COMMIT, END or ROLLBACK with a token that SQLite refuses must leave its transaction open, with its recorded
// reads and its connection. Otherwise a later write overwrites another commit, or survives ROLLBACK.
// CONTROL=1 uses syntax errors that both tokenizers refuse.
// Bug id: txn-501.
import { IS_CONTROL, reportVerdict, startCluster } from "../support/harness.js";
import {
  createDatabase,
  GET_AUTOCOMMIT,
  makeSequence,
  requireSql,
  Stream,
} from "../support/txn_streams.js";

// SQLite accepts U+000B only after another whitespace byte, and reads a final "/*" as two operators.
const TEMPLATES = IS_CONTROL
  ? ["KEYWORD !", "KEYWORD TRANSACTION /", "KEYWORD 1"]
  : [
      "KEYWORD/*",
      "KEYWORD /*",
      "KEYWORD TRANSACTION /*",
      "KEYWORD /* comment */ /*",
      "\vKEYWORD",
      ";\vKEYWORD",
      "\v;KEYWORD",
      "\ufeff\vKEYWORD",
      "/* comment */\vKEYWORD",
      "KEYWORD\v",
      "KEYWORD\v;",
      "KEYWORD/**/\v",
      "KEYWORD \ufeff\v",
      "KEYWORD\vTRANSACTION",
      "KEYWORD TRANSACTION\v",
    ];
const [node] = (await startCluster()).nodes;
let databaseCount = 0;

// Each case has its own database, because repeated conflicts would make the transaction take the write lock.
async function createCounter() {
  const database = `shop${databaseCount++}`;
  await createDatabase(node, database);
  await requireSql(node, database, "CREATE TABLE counter AS SELECT 0 AS value");
  return database;
}
const readCounter = async (database) =>
  (await requireSql(node, database, "SELECT value FROM counter"))[0][0][0];
const isInTransaction = (response) =>
  response.json?.results?.at(-1).response?.is_autocommit === false;

async function losesUpdate(requests) {
  const database = await createCounter();
  const stream = new Stream(node, database);
  await stream.requireRequests(["BEGIN CONCURRENT", "SELECT value FROM counter"]);
  await requireSql(node, database, "UPDATE counter SET value = 100");
  // The transaction has read 0, and increments it.
  if (isInTransaction(await stream.sendRequests([...requests, GET_AUTOCOMMIT])))
    await stream.sendRequests(["UPDATE counter SET value = 1", "COMMIT"]);
  await stream.closeStream();
  return (await readCounter(database)) !== "100";
}

async function survivesRollback(sql) {
  const database = await createCounter();
  const stream = new Stream(node, database);
  if (
    isInTransaction(
      await stream.sendRequests(["BEGIN", "SELECT value FROM counter", sql, GET_AUTOCOMMIT]),
    )
  ) {
    await stream.sendRequests("UPDATE counter SET value = 1");
    await stream.sendRequests("ROLLBACK");
  }
  await stream.closeStream();
  return (await readCounter(database)) !== "0";
}

const counts = { execute: 0, sequence: 0, rollback: 0 };
const spellings = TEMPLATES.flatMap((template) =>
  ["COMMIT", "END", "ROLLBACK"].map((keyword) => template.replace("KEYWORD", keyword)),
);
for (const sql of spellings) {
  const [execute, sequence, rollback] = await Promise.all([
    losesUpdate([sql, "SELECT 2"]),
    losesUpdate([makeSequence(sql), "SELECT 2"]),
    survivesRollback(sql),
  ]);
  console.log(JSON.stringify(sql), JSON.stringify({ execute, sequence, rollback }));
  for (const [name, isPresent] of Object.entries({ execute, sequence, rollback }))
    counts[name] += isPresent;
}
reportVerdict(
  counts.execute + counts.sequence + counts.rollback > 0,
  `of ${spellings.length} spellings, ${counts.execute} lost an update as execute and ${counts.sequence} as sequence; ` +
    `after ${counts.rollback}, a write survived ROLLBACK`,
);
