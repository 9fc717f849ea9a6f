// Two writes wait for a write lock that an active transaction holds. CONTROL=1 omits the first of them.
// Bug id: core-05.
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sendAdmin,
  sleep,
  startCluster,
} from "../support/harness.js";

const {
  nodes: [node],
} = await startCluster();
await sendAdmin(node, "PUT", "/databases/shop", {});
await runPipeline(node, "shop", "CREATE TABLE orders(id)");
let { baton } = await runPipeline(node, "shop", "BEGIN IMMEDIATE", { keepOpen: true });
setInterval(async () => {
  ({ baton } = await runPipeline(node, "shop", "SELECT 1", { baton, keepOpen: true }));
  if (!baton) throw new Error("the transaction that holds the lock was lost");
}, 2000);

if (!IS_CONTROL) runPipeline(node, "shop", "INSERT INTO orders VALUES (1)");
await sleep(500);
const startTime = Date.now();
const { status } = await runPipeline(node, "shop", "INSERT INTO orders VALUES (2)");
const elapsedMs = Date.now() - startTime;
reportVerdict(
  status !== 429 || elapsedMs > 12000,
  `the write got status ${status} after ${elapsedMs} ms, with request_timeout=10s`,
);
