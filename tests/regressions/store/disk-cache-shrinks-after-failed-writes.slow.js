// While writes to cache_dir fail, the node forgets the ranges of dropped layers instead of freeing them. It counts them as free, so
// the cache then stays above cache_bytes. CONTROL=1 lets every write succeed.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import {
  createTemporaryDirectory,
  IS_CONTROL,
  reportVerdict,
  sleep,
  waitUntil,
  WAKEDB,
} from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const CACHE_BYTES = 24 * 2 ** 20;
const DATABASE_BYTES = 16e6;
const INSERT_SQL = `INSERT INTO item SELECT randomblob(1000) FROM generate_series(1, ${DATABASE_BYTES / 1000})`;
const cacheDirectory = createTemporaryDirectory();
const cluster = await ManualCluster.start({
  settings: { cache_dir: cacheDirectory, cache_bytes: CACHE_BYTES, flush_interval: "100ms" },
});
const binary = `${cluster.directory}/ignore-xfsz`;
fs.writeFileSync(binary, `#!/bin/sh\ntrap '' XFSZ\nexec '${WAKEDB}' "$@"\n`, { mode: 0o755 });
const node = await cluster.addNode("us-1", "us", { binary });
await waitUntil(async () => (await cluster.readFormatLevel(node)) >= 4, 30000, "format level 4");
const measureCacheBytes = () =>
  fs
    .readdirSync(cacheDirectory)
    .reduce(
      (sum, name) =>
        sum +
        512 * (fs.statSync(`${cacheDirectory}/${name}`, { throwIfNoEntry: false })?.blocks ?? 0),
      0,
    );
const setFileSizeLimit = (limit) =>
  execFileSync("prlimit", [`--pid=${node.process.pid}`, `--fsize=${limit}:`]);
async function waitUntilCached() {
  await waitUntil(
    async () => {
      await cluster.requireSql(node, "shop", "SELECT sum(length(hex(body))) FROM item");
      const status = await cluster.requireAdmin(node, "GET", "/databases/shop");
      return status.layer_bytes >= DATABASE_BYTES && status.cached_bytes === status.layer_bytes;
    },
    60000,
    "shop is cached",
  );
}

await cluster.requireAdmin(node, "PUT", "/databases/shop", { cache_policy: "always" });
await cluster.requireSql(node, "shop", ["CREATE TABLE item (body)", INSERT_SQL]);
await waitUntilCached();
// Each flush changes the header of the cache file.
await cluster.requireSql(node, "shop", "CREATE TABLE event (id)");
const writer = setInterval(() => cluster.runSql(node, "shop", "INSERT INTO event VALUES (1)"), 50);
// A limit of 0 fails every write to a file, as a full disk does.
if (!IS_CONTROL) setFileSizeLimit("0");
await cluster.requireSql(node, "shop", ["DELETE FROM item", "VACUUM"]);
await waitUntil(
  async () => {
    await cluster.requireSql(node, "shop", "SELECT count(*) FROM item");
    return (await cluster.requireAdmin(node, "GET", "/databases/shop")).layer_bytes < 1e6;
  },
  60000,
  "a compaction has dropped the layers",
);
await sleep(3000);
setFileSizeLimit("unlimited");
clearInterval(writer);
await cluster.requireSql(node, "shop", INSERT_SQL);
await waitUntilCached();
await sleep(15000);
const cacheBytes = measureCacheBytes();
reportVerdict(
  cacheBytes > CACHE_BYTES,
  `15 s after the copy, cache_dir has ${cacheBytes} bytes; cache_bytes=${CACHE_BYTES}`,
);
