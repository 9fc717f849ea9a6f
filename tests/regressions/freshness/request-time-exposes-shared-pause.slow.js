// A primary and its replica resume together from a pause that all their clocks have missed. A read on the replica that
// has the client's time must not exceed its staleness bound. CONTROL=1 lets the replica's clocks count the pause.
// Bug id: core-300.
import fs from "node:fs";
import path from "node:path";

import { IS_CONTROL, reportVerdict, sleep, waitUntil, WAKEDB } from "../support/harness.js";
import { buildPreloadLauncher } from "../support/known_support.js";
import { ManualCluster } from "../support/ops_cluster.js";

const READ = "/*+ max_staleness_ms=800 */ SELECT value FROM counter";
const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const pausedTimePath = path.join(cluster.directory, "paused-time");
fs.writeFileSync(pausedTimePath, Buffer.alloc(8));
const binary = buildPreloadLauncher({ PAUSED_TIME_PATH: pausedTimePath, PAUSES_WALL_CLOCK: 1 });
const primary = await cluster.addNode("us-1", "us", { binary, usesProxy: true });
await cluster.requireAdmin(primary, "PUT", "/databases/shop", {});
await cluster.requireSql(primary, "shop", "CREATE TABLE counter AS SELECT 1 AS value");
const successor = await cluster.addNode("us-2", "us");
const replica = await cluster.addNode("eu-1", "eu", { binary: IS_CONTROL ? WAKEDB : binary });
await waitUntil(
  async () =>
    (await cluster.runSql(replica, "shop", READ)).headers.get("wakedb-served-by")?.includes("eu-1"),
  60000,
  "the replica serves the read",
);

for (const node of [primary, replica]) node.process.kill("SIGSTOP");
await sleep(20);
const pauseStartNs = process.hrtime.bigint();
await waitUntil(
  async () =>
    (await cluster.runSql(successor, "shop", "UPDATE counter SET value = 2")).status === 200,
  60000,
  "the successor commits",
);
await sleep(1000);
// The primary then learns of the takeover later than its replica asks.
primary.proxy.intercept = () => sleep(700, "pass");
const headers = { "Wakedb-Request-Time-Ms": String(Date.now()) };
const pendingRead = cluster.runSql(replica, "shop", READ, { headers });
await sleep(300);
const pausedNs = BigInt64Array.of(process.hrtime.bigint() - pauseStartNs);
fs.writeFileSync(pausedTimePath, new Uint8Array(pausedNs.buffer), { flag: "r+" });
for (const node of [primary, replica]) node.process.kill("SIGCONT");
const { status, rows } = await pendingRead;
reportVerdict(
  String(rows[0]) === "1",
  `1 s after a write of 2, a read with a bound of 800 ms got status ${status} and [${rows[0]}]`,
);
