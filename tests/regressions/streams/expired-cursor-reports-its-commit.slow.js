// A WebSocket cursor that is not fetched in time ends with STREAM_EXPIRED, although its transaction committed.
// The connection goes to a node that is not the primary. CONTROL=1 connects to the primary.
// Bug id: client-02.
import { createDatabase, openWebSocket, runStatements } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, sleep, startCluster } from "../support/harness.js";

setTimeout(() => {
  throw new Error("the reproduction exceeded 120 s");
}, 120000);
// The default of 1 min has the same effect.
const cluster = await startCluster({ nodesPerRegion: 2, nodeFlags: ["--stream-idle-timeout=2s"] });
const {
  owner,
  others: [otherNode],
} = await createDatabase(cluster, "queue", [
  "CREATE TABLE jobs (id INTEGER PRIMARY KEY, payload)",
  "WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c WHERE i < 100) INSERT INTO jobs SELECT i, randomblob(1000) FROM c",
]);

const { sendRequest } = await openWebSocket(IS_CONTROL ? owner : otherNode, "queue");
await sendRequest({ type: "open_stream", stream_id: 1 });
const steps = ["BEGIN IMMEDIATE", "DELETE FROM jobs RETURNING *", "COMMIT"].map((sql) => ({
  stmt: { sql },
}));
await sendRequest({ type: "open_cursor", stream_id: 1, cursor_id: 1, batch: { steps } });
await sleep(4000);
const entries = [];
for (let isDone = false; !isDone;) {
  const { response } = await sendRequest({ type: "fetch_cursor", cursor_id: 1, max_count: 1000 });
  entries.push(...response.entries);
  isDone = response.done;
}
const errorCode = entries.find((entry) => entry.type === "error")?.error.code;
await sendRequest({ type: "close_cursor", cursor_id: 1 });
const rollback = await sendRequest({ type: "execute", stream_id: 1, stmt: { sql: "ROLLBACK" } });

const jobCount = Number(
  (await runStatements(owner, "queue", ["SELECT count(*) FROM jobs"]))[0][0][0],
);
const isDefiniteFailure = errorCode !== undefined && errorCode !== "OUTCOME_UNKNOWN";
reportVerdict(
  isDefiniteFailure && jobCount !== 100,
  `the cursor returned ${entries.filter((entry) => entry.type === "row").length} of 100 rows and the error ${errorCode}, ROLLBACK got ${rollback.type}, and ${jobCount} of 100 rows remain`,
);
