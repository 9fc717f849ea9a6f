// On a replica, transactions that insert many rows use up each block of rowids before another waiting one gets any.
// That one then takes an unreserved rowid, which another transaction has too. One of them conflicts, or both commit that
// AUTOINCREMENT id if its first row has been deleted. CONTROL=1 runs the inserts one after the other.
import { IS_CONTROL, reportVerdict, startCluster, waitUntil } from "../support/harness.js";
import { createDatabase, requireSql, Stream } from "../support/txn_streams.js";

const RTT_MS = 20;
const ATTEMPT_COUNT = 15;
// Of each transaction.
const ROW_COUNTS = [500, 500, 500, 500, 1, 1, 1, 1];
const { nodes } = await startCluster({
  regions: "us,eu",
  rttMs: RTT_MS,
  nodeFlags: ["--idle-transaction-timeout=1m"],
});
const [usNode, euNode] = ["us", "eu"].map((name) => nodes.find(({ region }) => region === name));

async function beginOnReplica(database) {
  let stream;
  await waitUntil(
    async () => {
      await stream?.sendRequests("ROLLBACK", /* keepOpen= */ false);
      stream = new Stream(euNode, database);
      const response = await stream.sendRequests(["BEGIN CONCURRENT", "SELECT 1"]);
      return response.headers.get("wakedb-served-by")?.includes("replica");
    },
    30000,
    "a transaction runs on the replica",
  );
  return stream;
}

// Returns whether a COMMIT has failed, and whether two committed rows have had the same id.
async function runScenario(database, hasConsumer) {
  await createDatabase(usNode, database);
  await requireSql(
    usNode,
    database,
    "CREATE TABLE outbox (id INTEGER PRIMARY KEY AUTOINCREMENT, body)",
  );
  const streams = [];
  while (streams.length < ROW_COUNTS.length) streams.push(await beginOnReplica(database));
  const inserts = [];
  for (const [index, stream] of streams.entries()) {
    const sql = `INSERT INTO outbox (body) SELECT value FROM generate_series(1, ${ROW_COUNTS[index]}) RETURNING id`;
    inserts.push(stream.requireRequests(sql));
    if (IS_CONTROL) await inserts.at(-1);
  }
  await Promise.all(inserts);

  const [commits, ids] = [[], []];
  for (const stream of streams.toReversed()) {
    commits.push(await stream.sendRequests("COMMIT", /* keepOpen= */ false));
    if (hasConsumer)
      ids.push(
        ...(await requireSql(usNode, database, "DELETE FROM outbox RETURNING id"))[0].flat(),
      );
  }
  return {
    hasConflict: commits.some(({ errors }) => errors[0]),
    hasDuplicate: new Set(ids).size < ids.length,
  };
}

let [conflictCount, duplicateCount] = [0, 0];
for (let index = 0; index < ATTEMPT_COUNT; ++index) {
  conflictCount += (await runScenario(`kept${index}`, /* hasConsumer= */ false)).hasConflict;
  duplicateCount += (await runScenario(`consumed${index}`, /* hasConsumer= */ true)).hasDuplicate;
}
reportVerdict(
  conflictCount + duplicateCount > 0,
  `of ${ATTEMPT_COUNT} attempts each, ${conflictCount} had a conflict, and ${duplicateCount} committed an AUTOINCREMENT id twice`,
);
