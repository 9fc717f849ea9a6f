// A batched backfill leaves a log tail of 1.5 MB that changes 400 MB of pages. A flush has 20 s in total and keeps no progress,
// so on a link of 100 Mbit/s it fails for ever. The tail then fills, and the database accepts no write again.
// CONTROL=1 makes the same changes in one transaction over the same link, which is uploaded as a bulk commit.
// Bug id: stress-08.
import fs from "node:fs";
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sendAdmin,
  sendRequest,
  sleep,
  startCluster,
} from "../support/harness.js";
import { createDatabase, startMemoryMonitor, startProbe } from "../support/stress_common.js";
import { startStoreBehindLink } from "../support/stress_link.js";

const ROW_COUNT = 100000;
const BATCH_ROW_COUNT = 1000;
const MAX_PASS_COUNT = IS_CONTROL ? 1 : 13;
const RECOVERY_TIMEOUT_MS = Number(process.env.RECOVERY_TIMEOUT_MS ?? 120000);
const link = await startStoreBehindLink("wakedb-us");
const [node] = (
  await startCluster({ memoryLimit: "4GiB", nodeFlags: [`--store-endpoint=${link.url}`] })
).nodes;
startMemoryMonitor(node, 8000);
await createDatabase(node, "bystander", ["CREATE TABLE t(x)"]);
await createDatabase(node, "tenant", [
  "CREATE TABLE t(id INTEGER PRIMARY KEY, version INTEGER, image BLOB)",
  `WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i + 1 < ${ROW_COUNT}) INSERT INTO t SELECT i, 2, randomblob(4000) FROM n`,
]);
link.bytesPerSecond = 100e6 / 8;
const startTime = Date.now();
const probe = startProbe(node, "bystander", "INSERT INTO t VALUES (1)");
const describeState = async () =>
  `${Math.round((Date.now() - startTime) / 1000)} s: log_tail_bytes ${(await sendAdmin(node, "GET", "/databases/tenant")).json?.log_tail_bytes}, ` +
  `store holds ${Math.round((await sendRequest(`${link.storeUrl}/_stats`)).json.stored_bytes / 1e6)} MB`;
const update = (firstId, rowCount) =>
  runPipeline(
    node,
    "tenant",
    `UPDATE t SET version = version + 1 WHERE id BETWEEN ${firstId} AND ${firstId + rowCount - 1}`,
    { timeoutMs: 120000 },
  );

const step = IS_CONTROL ? ROW_COUNT : BATCH_ROW_COUNT;
backfill: for (let pass = 0; pass < MAX_PASS_COUNT; pass++) {
  for (let firstId = 0; firstId < ROW_COUNT; firstId += step) {
    const response = await update(firstId, step);
    if (response.status === 200) continue;
    console.log(`pass ${pass}: ${response.status} ${response.text}`);
    break backfill;
  }
}
console.log(`the load ended at ${await describeState()}`);

// The only remaining load is one batch at a time. The database has recovered once 5 in a row commit and a flush has finished.
let hasRecovered = false;
for (
  const deadline = Date.now() + RECOVERY_TIMEOUT_MS;
  !hasRecovered && Date.now() < deadline;
  await sleep(5000)
) {
  let response;
  for (
    let count = 0;
    count < 5 && (response = await update(0, BATCH_ROW_COUNT)).status === 200;
    count++
  );
  const tailBytes = (await sendAdmin(node, "GET", "/databases/tenant")).json?.log_tail_bytes;
  hasRecovered = response.status === 200 && tailBytes < 4 * 1024 * 1024;
  console.log(
    `${await describeState()}, write: ${response.status} ${response.status === 200 ? "" : response.text}`,
  );
}
const warnings = fs
  .readFileSync(node.log, "utf8")
  .split("\n")
  .filter((line) => / (flush_failed|release_failed|stream_rotated) /.test(line));
console.log(
  `bystander: ${JSON.stringify(await probe.stop())}\n${warnings.length} warnings, the last: ${warnings.at(-1)}`,
);
reportVerdict(
  !hasRecovered,
  hasRecovered
    ? "the database accepts writes"
    : `the database did not recover within ${RECOVERY_TIMEOUT_MS} ms after the load ended`,
);
