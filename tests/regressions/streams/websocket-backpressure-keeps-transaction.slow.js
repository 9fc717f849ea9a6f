// On one WebSocket, writes that wait for a transaction's lock make the node stop reading, so it never reads that transaction's COMMIT.
// CONTROL=1 does the same over HTTP.
// Bug id: client-13.
import { createDatabase } from "../support/client_helpers.js";
import {
  IS_CONTROL,
  reportVerdict,
  requirePackage,
  sleep,
  startCluster,
} from "../support/harness.js";

setTimeout(() => {
  throw new Error("the reproduction exceeded 120 s");
}, 120000);
const { owner } = await createDatabase(await startCluster({ memoryLimit: "4GiB" }), "shop", [
  "CREATE TABLE orders (id)",
  "CREATE TABLE documents (content)",
]);
const client = requirePackage("@libsql/client").createClient({
  url: `${IS_CONTROL ? owner.url : owner.url.replace("http", "ws")}/db/shop/`,
});

const transaction = await client.transaction("write");
await transaction.execute("INSERT INTO orders VALUES (1)");
const startTime = Date.now();
// Within the driver's default concurrency of 20.
const uploads = Promise.allSettled(
  Array.from({ length: 12 }, () =>
    client.execute("INSERT INTO documents VALUES (?)", ["x".repeat(3e6)]),
  ),
);
await sleep(100);
const commitDelayMs = Date.now() - startTime;
if (commitDelayMs > 3500)
  throw new Error(`the client needed ${commitDelayMs} ms before its COMMIT`);
const outcome = await transaction.commit().then(
  () => "ok",
  (error) => error.code,
);
const elapsedMs = Date.now() - startTime;
await uploads;
reportVerdict(
  outcome === "STREAM_EXPIRED",
  `the COMMIT, sent ${commitDelayMs} ms after the last statement, got ${outcome} after ${elapsedMs} ms`,
);
