// A region's only node holds the requests that arrive during its drain until request_timeout,
// and does not exit before they end. CONTROL=1 sends no request during the drain.
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sleep,
  startCluster,
  waitUntil,
} from "../support/harness.js";
import { createDatabase, runWithoutErrors } from "../support/sql_requests.js";

const MAX_DRAIN_MS = 6000;
const [node] = (await startCluster({ profile: "standard" })).nodes;
await createDatabase(node, "shop");
await runWithoutErrors(node, "shop", ["CREATE TABLE t(a)", "INSERT INTO t VALUES (1)"]);

let isSending = true;
let slowestResponse = { durationMs: 0 };
async function sendReads() {
  for (; isSending; await sleep(10)) {
    const startedAt = Date.now();
    const { status, text } = await runPipeline(node, "shop", "SELECT * FROM t");
    const durationMs = Date.now() - startedAt;
    if (durationMs > slowestResponse.durationMs) slowestResponse = { durationMs, status, text };
  }
}
const readers = [sendReads(), sendReads()];
await sleep(1000);
if (IS_CONTROL) {
  isSending = false;
  await Promise.all(readers);
}

function isRunning(pid) {
  try {
    return process.kill(pid, 0);
  } catch {
    return false;
  }
}
const signalledAt = Date.now();
process.kill(node.pid, "SIGTERM");
await waitUntil(() => !isRunning(node.pid), 40000, "the node has exited");
const drainMs = Date.now() - signalledAt;
isSending = false;
await Promise.all(readers);
reportVerdict(
  drainMs > MAX_DRAIN_MS,
  `the node exited ${drainMs} ms after SIGTERM; the slowest read took ${slowestResponse.durationMs} ms` +
    ` and got ${slowestResponse.status} ${slowestResponse.text.slice(0, 100)}`,
);
