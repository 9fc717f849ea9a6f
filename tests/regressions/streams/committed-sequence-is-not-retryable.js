// A sequence that the tokenizer takes for a read commits, and gets 503.
// Bug id: review-04.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import {
  requireStatus,
  runPipeline,
  sendAdminRequest,
  startLocalStore,
  startNode,
  startStoreProxy,
  waitUntil,
} from "../support/serve_processes.js";

// SQLite reads `$a(')` as one parameter. The node's tokenizer starts a string at its quote, so it
// misses the INSERT. The proxy stores each log segment but withholds the store's reply.
const sql = IS_CONTROL
  ? "SELECT $a; INSERT INTO items VALUES (1)"
  : "SELECT $a('); INSERT INTO items VALUES (1)";
let isLogStalled = false;
const proxyPort = await startStoreProxy(await startLocalStore(), (exchange) =>
  exchange.forward({ dropsResponse: isLogStalled && exchange.url.includes("/log/") }),
);
const node = await startNode("a", proxyPort, { flags: ["--commit-timeout=2s"] });
requireStatus(await sendAdminRequest(node, "PUT", "databases/db", {}), 201);
requireStatus(await runPipeline(node, "db", ["CREATE TABLE items (id)"]), 200);

isLogStalled = true;
const write = await runPipeline(node, "db", [{ type: "sequence", sql }]);
isLogStalled = false;
console.log(write.text);
let rowCount;
await waitUntil("the stalled commit is confirmed", async () => {
  const barrier = await runPipeline(node, "db", ["CREATE TABLE IF NOT EXISTS barrier (id)"]);
  rowCount = (await runPipeline(node, "db", ["SELECT count(*) FROM items"])).rows?.[0][0];
  return barrier.status === 200 && rowCount !== undefined;
});
reportVerdict(
  [429, 503].includes(write.status) && rowCount !== "0",
  `status ${write.status}, ${rowCount} rows committed`,
);
