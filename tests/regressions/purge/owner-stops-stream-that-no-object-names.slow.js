// A paused owner's idle stream has lost its trim mark and its marker, and no heartbeat names it, so the purge of its database's
// damaged manifest cannot seal it. After the name is reused, the owner must neither return purged rows nor acknowledge a write.
// CONTROL=1 keeps both objects.
// Bug id: ops-70.
import fs from "node:fs";
import { IS_CONTROL, reportVerdict, sendRequest, sleep, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { createItemDatabase } from "../support/purge_support.js";

const cluster = await ManualCluster.start({ settings: { stream_per_database: true } });
const owner = await cluster.addNode("us-1", "us");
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
const requests = ["SELECT value FROM item", "INSERT INTO item VALUES ('acknowledged')"].map((sql) =>
  cluster.runSql(owner, "shop", sql),
);
await sleep(200);
owner.process.kill("SIGCONT");
const [read, write] = await Promise.all(requests);
const { rows } = await cluster.requireSql(survivor, "shop", "SELECT value FROM item");
reportVerdict(
  `${read.rows[0]}`.includes("purged") ||
    (write.status === 200 && !write.errors[0] && rows[0].length === 0),
  `the read got [${read.rows[0]}], the write got ${write.status}, and the live database has [${rows[0]}]`,
);
