// With stream_per_database, an owner is paused, and its database with a damaged manifest is purged and created again.
// The owner resumes, and acknowledges a write to the purged database. CONTROL=1 uses the shared stream.
// Bug id: ops-42.
import fs from "node:fs";
import { IS_CONTROL, reportVerdict, sendRequest, sleep, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { createItemDatabase } from "../support/purge_support.js";

const cluster = await ManualCluster.start({ settings: { stream_per_database: !IS_CONTROL } });
const owner = await cluster.addNode("us-1", "us");
await createItemDatabase(cluster, owner, "shop");
const survivor = await cluster.addNode("us-2", "us");
owner.process.kill("SIGSTOP");
const [key] = await cluster.listKeys("us", /manifests?\/shop$/);
await sendRequest(cluster.buildObjectUrl("us", key), { method: "PUT", body: Buffer.alloc(1) });
await waitUntil(
  () => fs.readFileSync(survivor.log, "utf8").includes("node=us-1 region=us state=down"),
  60000,
  "us-1 is down",
);
await waitUntil(
  async () =>
    (await cluster.sendAdmin(survivor, "DELETE", "/databases/shop?purge=true")).status === 200,
  60000,
  "the purge succeeds",
);
await createItemDatabase(cluster, survivor, "shop");
const request = cluster.runSql(owner, "shop", "INSERT INTO item VALUES ('acknowledged')");
await sleep(200);
owner.process.kill("SIGCONT");
const write = await request;
const { rows } = await cluster.requireSql(survivor, "shop", "SELECT value FROM item");
reportVerdict(
  write.status === 200 && !write.errors[0] && rows[0].length === 0,
  `the write got ${write.status}, and the live database has [${rows[0]}]`,
);
