// A paused node is replaced under its node_id, and later resumes. One client still sends reads to the old process.
// CONTROL=1 gives the replacement another node_id.
// Bug id: core-06.
import fs from "node:fs";
import { startNode, startStore } from "../support/core_cluster.js";
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sendAdmin,
  sendRequest,
  sleep,
  waitUntil,
} from "../support/harness.js";

const store = await startStore();
const original = await startNode(store, "us-1", "us");
for (const name of ["shop", "blog"]) {
  await sendAdmin(original, "PUT", `/databases/${name}`, {});
  await runPipeline(original, name, "CREATE TABLE items(id)");
}
original.process.kill("SIGSTOP");
const replacement = await startNode(store, IS_CONTROL ? "us-2" : "us-1", "us");
for (const name of ["shop", "blog"]) {
  await waitUntil(
    async () =>
      (await runPipeline(replacement, name, "INSERT INTO items VALUES (0)")).status === 200,
    60000,
    `${name} is taken over`,
  );
}
original.process.kill("SIGCONT");
await sleep(5000);

// From here on there is no fault.
let isRunning = true,
  failureCount = 0,
  transactionCount = 0;
const readStatuses = [];
const reader = setInterval(
  async () =>
    readStatuses.push(
      (await runPipeline(original, "shop", "SELECT count(*) FROM items", { timeoutMs: 15000 }))
        .status,
    ),
  1000,
);
const shopWriter = (async () => {
  while (isRunning) {
    await runPipeline(replacement, "shop", "INSERT INTO items VALUES (1)");
    await sleep(100);
  }
})();
for (const deadline = Date.now() + 40000; Date.now() < deadline; ++transactionCount) {
  const begin = await runPipeline(
    replacement,
    "blog",
    ["BEGIN IMMEDIATE", "INSERT INTO items VALUES (1)"],
    { keepOpen: true },
  );
  await sleep(300);
  if (
    begin.status !== 200 ||
    (await runPipeline(replacement, "blog", "COMMIT", { baton: begin.baton })).status !== 200
  )
    ++failureCount;
}
isRunning = false;
clearInterval(reader);
await shopWriter;
const fenceCount = fs.readFileSync(replacement.log, "utf8").match(/stream_fenced/g)?.length ?? 0;
console.log({
  originalReadyStatus: (await sendRequest(`${original.url}/readyz`)).status,
  readStatuses: [...new Set(readStatuses)],
});
reportVerdict(
  fenceCount > 0,
  `the healthy replacement was fenced ${fenceCount} times in 40 s, and ${failureCount} of ${transactionCount} transactions on another database failed`,
);
