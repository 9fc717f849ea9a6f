// A relocation must finish although one stream keeps a temporary table, and must not stall other requests repeatedly.
// CONTROL=1 keeps the stream without the temporary table.
// Bug id: known-19.
import fs from "node:fs";
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sendAdmin,
  sendRequest,
  sleep,
  startCluster,
  waitUntil,
} from "../support/harness.js";
import { pollUntil } from "../support/known_support.js";

const [usNode, euNode] = (await startCluster({ regions: "us,eu", rttMs: 100 })).nodes;
await waitUntil(
  async () => /^wakedb_format_level [2-9]/m.test((await sendRequest(`${euNode.url}/metrics`)).text),
  20000,
  "the format level is 2",
);
await sendAdmin(usNode, "PUT", "/databases/shop", {});
await runPipeline(usNode, "shop", [
  "CREATE TABLE item (value)",
  "INSERT INTO item VALUES (randomblob(1000000))",
]);
await sendAdmin(usNode, "PATCH", "/databases/shop", { primary_region: "eu" });
const moveTime = Date.now(),
  latenciesMs = [];
(async () => {
  // Opens a new stream whenever the previous one has expired.
  for (let baton = null; ; await sleep(baton ? 1000 : 20)) {
    baton =
      (
        await runPipeline(
          euNode,
          "shop",
          IS_CONTROL ? "SELECT 1" : "CREATE TEMP TABLE IF NOT EXISTS scratch (value)",
          { baton, keepOpen: true },
        )
      ).baton ?? null;
  }
})();
(async () => {
  for (await sleep(3000); ; await sleep(50)) {
    const startTime = Date.now();
    await runPipeline(euNode, "shop", "INSERT INTO item VALUES (1)");
    latenciesMs.push(Date.now() - startTime);
  }
})();
const isRelocated = await pollUntil(
  async () => (await sendAdmin(euNode, "GET", "/databases/shop")).json?.data_region === "eu",
  120000,
  1000,
);
const deferralCount = fs.readFileSync(euNode.log, "utf8").split("relocation_deferred").length - 1;
reportVerdict(
  !isRelocated,
  `relocated=${isRelocated} after ${Math.round((Date.now() - moveTime) / 1000)} s and ${deferralCount} deferred attempts; ${latenciesMs.filter((latency) => latency > 800).length} writes of another client took over 800 ms`,
);
