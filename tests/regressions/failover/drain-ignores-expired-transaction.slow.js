// A drain waits for a WebSocket whose transaction has long been rolled back, and then drops it without a close frame.
// CONTROL=1 runs a query instead of BEGIN.
// Bug id: client-14.
import { once } from "node:events";

import { createDatabase, openWebSocket } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, sleep, startCluster } from "../support/harness.js";

setTimeout(() => {
  throw new Error("the reproduction exceeded 120 s");
}, 120000);
const { owner } = await createDatabase(await startCluster(), "shop", ["CREATE TABLE orders (id)"]);
const { socket, sendRequest } = await openWebSocket(owner, "shop");
await sendRequest({ type: "open_stream", stream_id: 1 });
await sendRequest({
  type: "execute",
  stream_id: 1,
  stmt: { sql: IS_CONTROL ? "SELECT 1" : "BEGIN" },
});
await sleep(7000); // Above idle_transaction_timeout.

const startTime = Date.now();
process.kill(owner.pid, "SIGTERM");
const [closeCode] = await once(socket, "close");
const elapsedMs = Date.now() - startTime;
reportVerdict(
  closeCode !== 1001 || elapsedMs > 15000,
  `the connection closed with ${closeCode} after ${elapsedMs} ms`,
);
