// The file of a fork on its former node has pages of the source. The purge of the source must erase them there:
// in a copied wake pack, which may list no layer of the fork, and in the layers of a relocated source.
// CONTROL=1 drops each fork's caches before the purge.
import crypto from "node:crypto";
import fs from "node:fs";
import path from "node:path";
import { IS_CONTROL, reportVerdict, sleep, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { waitForPurge } from "../support/purge_support.js";

const cluster = await ManualCluster.start({
  regions: ["us", "eu"],
  settings: {
    retention_period: "1s",
    collection_grace_period: "1s",
    collection_step_interval: "10ms",
    collection_pass_interval: "1s",
    collection_stream_pass_interval: "1s",
  },
});
const cacheDirectory = path.join(cluster.directory, "cache");
const cachingNode = await cluster.addNode("us-1", "us", {
  settings: { cache_dir: cacheDirectory },
});
await cluster.addNode("eu-1", "eu");
// This region uses the default bucket, so a move to it relocates nothing.
const node = await cluster.addNode("ap-1", "ap");
await waitUntil(async () => (await cluster.readFormatLevel(cachingNode)) >= 4, 30000, "level 4");

const sendAdmin = (method, adminPath, body) =>
  cluster.requireAdmin(node, method, `/databases/${adminPath}`, body);

function isCached(marker) {
  return fs.readdirSync(cacheDirectory).some((name) => {
    try {
      return fs.readFileSync(path.join(cacheDirectory, name)).includes(marker.subarray(1000, 1032));
    } catch (error) {
      if (error.code === "ENOENT") return false;
      throw error;
    }
  });
}

/** Forks a new database `name` on `cachingNode`, and returns the bytes of one of the source's rows. */
async function prepareFork(name, { isVacuumed = false, isRelocated = false }) {
  // Random bytes are stored literally by the compressor.
  const marker = crypto.randomBytes(3000);
  await sendAdmin("PUT", name, { primary_region: isRelocated ? "eu" : "ap" });
  await cluster.requireSql(node, name, [
    "CREATE TABLE customers (body)",
    `INSERT INTO customers VALUES (x'${marker.toString("hex")}')`,
    "CREATE TABLE products AS SELECT randomblob(6000000) AS body",
  ]);
  if (isRelocated) {
    await sendAdmin("PATCH", name, { primary_region: "ap" });
    const hasMoved = async () => (await sendAdmin("GET", name)).data_region === "ap";
    await waitUntil(hasMoved, 60000, `${name} is relocated`);
  }
  for (let round = 0; round < 2; ++round) {
    await cluster.requireSql(node, name, "SELECT hex(body) FROM customers");
    await sendAdmin("POST", `${name}/sleep`, {});
  }
  if (isVacuumed) await cluster.requireSql(node, name, ["DROP TABLE customers", "VACUUM"]);
  const forkName = `${name}-fork`;
  await sendAdmin("PUT", forkName, {
    fork_from: { database: name },
    primary_region: "us",
    cache_policy: isRelocated ? "always" : "auto",
  });
  await cluster.requireSql(cachingNode, forkName, "SELECT 1");
  if (isRelocated) await waitUntil(() => isCached(marker), 60000, `${forkName} is copied`);
  // A node may decline a pack, so no condition can end this wait.
  await sleep(1500);
  await sendAdmin("PATCH", forkName, { primary_region: "ap" });
  if (IS_CONTROL) await sendAdmin("POST", `${forkName}/sleep`, { drop_cache: true });
  return marker;
}

const purgeSource = async (name) =>
  waitForPurge(cluster, node, await sendAdmin("DELETE", `${name}?purge=true`));

const leakingNames = [];
const cases = { packed: {}, vacuumed: { isVacuumed: true }, relocated: { isRelocated: true } };
for (const [name, options] of Object.entries(cases)) {
  const marker = await prepareFork(name, options);
  await purgeSource(name);
  if (isCached(marker)) leakingNames.push(name);
}

const marker = await prepareFork("missed", { isRelocated: true });
await cluster.stopNode(cachingNode);
await purgeSource("missed");
await cluster.startNode(cachingNode);
await waitUntil(() => !isCached(marker), 30000, "the file is removed").catch(() =>
  leakingNames.push("missed"),
);
reportVerdict(leakingNames.length > 0, `cache_dir holds purged rows of: [${leakingNames}]`);
