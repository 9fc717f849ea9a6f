// A WebSocket cursor reads rows and then writes, through a node that is not the primary's. Its client pauses for over stream_idle_timeout.
// CONTROL=1 connects to the primary's node.
// Bug id: core-13.
import { openWebSocket } from "../support/core_websocket.js";
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sendAdmin,
  sleep,
  startCluster,
} from "../support/harness.js";

setTimeout(() => {
  throw new Error("the script did not end within 180 s");
}, 180000);
const { nodes } = await startCluster({ regions: "us,eu" });
await sendAdmin(nodes[0], "PUT", "/databases/shop", {});
await runPipeline(nodes[0], "shop", [
  "CREATE TABLE outbox(message)",
  "WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 500) INSERT INTO outbox SELECT hex(zeroblob(100)) FROM numbers",
]);

const sendMessage = await openWebSocket(nodes[IS_CONTROL ? 0 : 1], "shop");
await sendMessage({
  type: "open_cursor",
  stream_id: 1,
  cursor_id: 1,
  batch: {
    steps: [{ stmt: { sql: "SELECT * FROM outbox" } }, { stmt: { sql: "DELETE FROM outbox" } }],
  },
});
await sleep(63000);
const entries = [];
for (let isDone = false; !isDone;) {
  const { response, error } = await sendMessage({
    type: "fetch_cursor",
    cursor_id: 1,
    max_count: 1000,
  });
  entries.push(...(response?.entries ?? [{ type: "error", error }]));
  isDone = response?.done ?? true;
}
const code = entries.find(({ type }) => type === "error")?.error.code;
const rowCount = (await runPipeline(nodes[0], "shop", "SELECT count(*) FROM outbox")).rows[0][0][0];
reportVerdict(
  rowCount === "0" && code !== undefined && code !== "OUTCOME_UNKNOWN",
  `the cursor returned ${entries.filter(({ type }) => type === "row").length} of 500 rows and ended with ${code}; outbox now has ${rowCount} rows`,
);
