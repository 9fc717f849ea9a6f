// An outage of one database's distant home bucket must not interrupt the other databases of its node.
// flush_interval and max_retained_slots are lowered to shorten the run. CONTROL=1 omits the outage.
// Bug id: known-35.
import fs from "node:fs";
import { IS_CONTROL, reportVerdict, sleep, waitUntil } from "../support/harness.js";
import { pollUntil } from "../support/known_support.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({
  regions: ["eu", "us"],
  settings: { flush_interval: "5s", max_retained_slots: 300 },
});
const usNode = await cluster.addNode("us-1", "us");
const euNode = await cluster.addNode("eu-1", "eu", { usesProxy: true });
await waitUntil(
  async () => (await cluster.readFormatLevel(euNode)) >= 2,
  20000,
  "the format level is at least 2",
);
for (const [name, node] of [
  ["moved", usNode],
  ["busy", euNode],
  ["neighbor", euNode],
]) {
  await cluster.requireAdmin(node, "PUT", `/databases/${name}`, {});
  await cluster.requireSql(node, name, "CREATE TABLE item (label)");
}
let isOutage = false;
euNode.proxy.intercept = async (request) => {
  // The relocation is delayed by 3 s, like that of a larger database, so the outage begins before the relocation ends.
  if (request.method === "PUT" && /\/(relocations|databases)\//.test(request.url))
    await sleep(3000);
  return isOutage && request.url.startsWith("/bucket-us") ? 503 : "pass";
};
await cluster.requireAdmin(usNode, "PATCH", "/databases/moved", { primary_region: "eu" });
await cluster.requireSql(euNode, "moved", "INSERT INTO item VALUES (1)");
isOutage = !IS_CONTROL;
const startTime = Date.now();
let failedWriteCount = 0;
(async () => {
  for (; ; await sleep(5))
    if ((await cluster.runSql(euNode, "busy", "INSERT INTO item VALUES (1)")).status !== 200)
      ++failedWriteCount;
})();

let failureTime;
let response = await cluster.requireSql(
  euNode,
  "neighbor",
  ["CREATE TEMP TABLE scratch (value)", "BEGIN", "INSERT INTO item VALUES (1)"],
  { keepOpen: true },
);
const isInterrupted = await pollUntil(
  async () => {
    response = await cluster.runSql(
      euNode,
      "neighbor",
      ["SELECT count(*) FROM scratch", "COMMIT", "BEGIN", "INSERT INTO item VALUES (1)"],
      { baton: response.baton, keepOpen: true },
    );
    failureTime = Date.now();
    return response.status !== 200 || response.errors.some(Boolean);
  },
  45000,
  500,
);
const isRotated =
  isInterrupted &&
  (await pollUntil(() => fs.readFileSync(euNode.log, "utf8").includes("stream_rotated"), 30000));
const { epoch } = await cluster.requireAdmin(euNode, "GET", "/databases/busy");
reportVerdict(
  isInterrupted,
  `the neighbor's stream after ${Math.round((failureTime - startTime) / 1000)} s: ${response.status} ${response.json?.code ?? response.errors.find(Boolean)?.message ?? "ok"}; ` +
    `busy database: epoch ${epoch}, ${failedWriteCount} failed writes; stream_rotated logged: ${isRotated}`,
);
