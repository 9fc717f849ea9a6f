// A large write, an export and a deletion wait for the manifest without a deadline.
// Bug id: review-03.
import { setTimeout as sleep } from "node:timers/promises";
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import {
  requireStatus,
  runPipeline,
  sendAdminRequest,
  startLocalStore,
  startNode,
  startStoreProxy,
} from "../support/serve_processes.js";

// The store answers 503 SlowDown to every PUT of a manifest, and serves all other requests. All
// configurable timeouts are 2 s, and that of an administration request is 30 s.
const WAIT_MS = 45000;
let rejectsManifestPuts = false;
const proxyPort = await startStoreProxy(await startLocalStore(), (exchange) => {
  if (!rejectsManifestPuts || exchange.method !== "PUT" || !exchange.url.includes("/manifests/"))
    return exchange.forward();
  exchange.respond(503, {}, "<Error><Code>SlowDown</Code></Error>");
});
const node = await startNode("a", proxyPort, {
  flags: ["--request-timeout=2s", "--commit-timeout=2s", "--write-statement-timeout=2s"],
});
for (const name of ["written", "exported", "deleted"]) {
  requireStatus(await sendAdminRequest(node, "PUT", `databases/${name}`, {}), 201);
  requireStatus(await runPipeline(node, name, ["CREATE TABLE items (value)"]), 200);
}

rejectsManifestPuts = !IS_CONTROL;
const options = { timeoutMs: WAIT_MS };
const requests = {
  "INSERT of 10 MB": runPipeline(
    node,
    "written",
    ["INSERT INTO items VALUES (zeroblob(10000000))"],
    options,
  ),
  export: sendAdminRequest(node, "GET", "databases/exported/export", undefined, options),
  DELETE: sendAdminRequest(node, "DELETE", "databases/deleted", undefined, options),
};
let unansweredCount = 0;
for (const [name, request] of Object.entries(requests)) {
  const { status } = await request;
  console.log(`${name}: ${status === 0 ? `no response in ${WAIT_MS / 1000} s` : status}`);
  if (status === 0) ++unansweredCount;
}
// The clients have disconnected, which must stop the INSERT and release its write lock.
await sleep(2000);
const smallWrite = await runPipeline(node, "written", ["INSERT INTO items VALUES (1)"], {
  timeoutMs: 10000,
});
console.log(`small INSERT after the disconnection: ${smallWrite.status}`);
rejectsManifestPuts = false;
await sleep(6000);
const largeRows = await runPipeline(node, "written", [
  "SELECT count(*) FROM items WHERE length(value) > 1",
]);
console.log(`large rows after the store has recovered: ${largeRows.rows?.[0][0]}`);
reportVerdict(
  unansweredCount > 0,
  `${unansweredCount} of 3 requests had no response in ${WAIT_MS / 1000} s`,
);
