// A purge of a damaged manifest while its owner is paused, and no object names the owner's stream.
import fs from "node:fs";
import path from "node:path";
import { IS_CONTROL, reportVerdict, sendRequest, sleep, waitUntil } from "./harness.js";
import { buildPreloadLauncher } from "./known_support.js";
import { ManualCluster } from "./ops_cluster.js";
import { createItemDatabase } from "./purge_support.js";

/** With `hidesPause`, the owner's clocks stand still while it is paused. */
export async function checkUnlistedStream({ hidesPause = false } = {}) {
  const cluster = await ManualCluster.start({ settings: { stream_per_database: true } });
  const pausedTimePath = path.join(cluster.directory, "paused-time");
  fs.writeFileSync(pausedTimePath, Buffer.alloc(8));
  const binary = hidesPause
    ? buildPreloadLauncher({ PAUSED_TIME_PATH: pausedTimePath, PAUSES_WALL_CLOCK: 1 })
    : undefined;
  const owner = await cluster.addNode("us-1", "us", { binary });
  const earlierKeys = await cluster.listKeys("us", /stream(s|-ids)\//);
  await createItemDatabase(cluster, owner, "shop");
  await cluster.requireSql(owner, "shop", "INSERT INTO item VALUES ('purged')");
  await cluster.requireAdmin(owner, "POST", "/databases/shop/verify");
  await waitUntil(
    async () => (await cluster.listKeys("us", /\/log\//)).length === 0,
    60000,
    "the log is trimmed",
  );
  await cluster.requireSql(owner, "shop", "SELECT 1");
  for (const key of IS_CONTROL ? [] : await cluster.listKeys("us", /stream(s|-ids)\//)) {
    if (!earlierKeys.includes(key))
      await sendRequest(cluster.buildObjectUrl("us", key), { method: "DELETE" });
  }
  const survivor = await cluster.addNode("us-2", "us");
  owner.process.kill("SIGSTOP");
  await sleep(20);
  const pauseStartNs = process.hrtime.bigint();
  const [key] = await cluster.listKeys("us", /manifests?\/shop$/);
  await sendRequest(cluster.buildObjectUrl("us", key), { method: "PUT", body: Buffer.alloc(1) });
  await waitUntil(
    () => fs.readFileSync(survivor.log, "utf8").includes("node=us-1 region=us state=down"),
    60000,
    "us-1 is down",
  );
  const purge = await cluster.sendAdmin(survivor, "DELETE", "/databases/shop?purge=true");
  if (purge.status !== 200) reportVerdict(false, `the purge got ${purge.status} ${purge.text}`);
  await createItemDatabase(cluster, survivor, "shop");
  const requests = ["SELECT value FROM item", "INSERT INTO item VALUES ('acknowledged')"].map(
    (sql) => cluster.runSql(owner, "shop", sql),
  );
  await sleep(200);
  if (hidesPause && !IS_CONTROL) {
    const pausedTime = BigInt64Array.of(process.hrtime.bigint() - pauseStartNs);
    fs.writeFileSync(pausedTimePath, new Uint8Array(pausedTime.buffer), { flag: "r+" });
  }
  owner.process.kill("SIGCONT");
  const [read, write] = await Promise.all(requests);
  const { rows } = await cluster.requireSql(survivor, "shop", "SELECT value FROM item");
  reportVerdict(
    `${read.rows[0]}`.includes("purged") ||
      (write.status === 200 && !write.errors[0] && rows[0].length === 0),
    `the read got [${read.rows[0]}], the write got ${write.status}, and the live database has [${rows[0]}]`,
  );
}
