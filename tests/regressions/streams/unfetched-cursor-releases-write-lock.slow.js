// A write transaction opens a WebSocket cursor, and its client then sends nothing. CONTROL=1 keeps the cursor's results under 64 KiB.
// Bug id: core-14.
import { openWebSocket } from "../support/core_websocket.js";
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sendAdmin,
  startCluster,
} from "../support/harness.js";

const {
  nodes: [node],
} = await startCluster();
await sendAdmin(node, "PUT", "/databases/shop", {});
await runPipeline(node, "shop", [
  "CREATE TABLE orders(note)",
  "WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 1000) INSERT INTO orders SELECT hex(zeroblob(100)) FROM numbers",
]);
const sendMessage = await openWebSocket(node, "shop");
await sendMessage({ type: "execute", stream_id: 1, stmt: { sql: "BEGIN IMMEDIATE" } });
await sendMessage({
  type: "open_cursor",
  stream_id: 1,
  cursor_id: 1,
  batch: { steps: [{ stmt: { sql: `SELECT * FROM orders LIMIT ${IS_CONTROL ? 10 : 1000}` } }] },
});

const startTime = Date.now(),
  statuses = [];
while (statuses.at(-1) !== 200 && Date.now() - startTime < 90000)
  statuses.push((await runPipeline(node, "shop", "INSERT INTO orders VALUES (1)")).status);
const elapsedMs = Date.now() - startTime;
reportVerdict(
  elapsedMs > 9000,
  `another client's write got statuses ${statuses} and took ${elapsedMs} ms, with idle_transaction_timeout=5s`,
);
