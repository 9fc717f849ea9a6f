// A database of 24 MB whose snapshot in backup_store stays behind, while its backup log grows.
import { once } from "node:events";
import http from "node:http";

import {
  formatBucketUrl,
  requireAdmin,
  requireSql,
  startNode,
  waitForBackup,
} from "./backup_cluster.js";
import { sleep } from "./harness.js";
import * as processes from "./serve_processes.js";

// At this rate, the first copy of 24 MB takes as long as that of 20 GB at 40 MB/s.
const SLOW_BYTES_PER_SECOND = 50_000;
const ROW_COUNT = 240;
export const storePort = await processes.startLocalStore(["wakedb", "replacement", "backup"]);

const isSlowByStorageId = new Map();
let marksNewStorageIds = false;
let delayedUntil = 0;
const proxy = http.createServer(async (request, response) => {
  const { method, url, headers } = request;
  const storageId = method === "PUT" && /\/layers\/(\w+)\//.exec(url)?.[1];
  if (storageId && !isSlowByStorageId.has(storageId))
    isSlowByStorageId.set(storageId, marksNewStorageIds);
  const chunks = [];
  try {
    for await (const chunk of request) {
      chunks.push(chunk);
      if (isSlowByStorageId.get(storageId))
        await sleep((1000 * chunk.length) / SLOW_BYTES_PER_SECOND);
    }
  } catch {
    return;
  }
  if (storageId && Date.now() < delayedUntil) await sleep(delayedUntil - Date.now());
  http
    .request({ host: "127.0.0.1", port: storePort, method, path: url, headers }, (reply) =>
      reply.pipe(response.writeHead(reply.statusCode, reply.headers)),
    )
    .on("error", () => response.destroy())
    .end(Buffer.concat(chunks));
});
proxy.requestTimeout = 0;
await once(proxy.listen(0, "127.0.0.1"), "listening");

export const startCluster = (bucket, backupPort = proxy.address().port) =>
  startNode(`${bucket}-1`, {
    stores: { us: formatBucketUrl(bucket, storePort) },
    backupStore: formatBucketUrl("backup", backupPort),
    memoryLimit: "512MiB",
    flags: ["--backup-interval=200ms"],
  });

/** Creates `shop`. With `hasImports`, the first copies of four imports then occupy the queue of large copies. */
export async function createDatabases(node, hasImports) {
  await requireAdmin(node, "PUT", "/databases/shop", {});
  await requireSql(node, "shop", [
    "CREATE TABLE t(k INTEGER PRIMARY KEY, v)",
    `INSERT INTO t SELECT value, randomblob(100000) FROM generate_series(1, ${ROW_COUNT})`,
  ]);
  await waitForBackup(node, "shop");
  if (hasImports) {
    const file = Buffer.from(
      await (await fetch(`${node.url}/admin/v1/databases/shop/export`)).arrayBuffer(),
    );
    marksNewStorageIds = true;
    for (let index = 0; index < 4; ++index)
      await requireAdmin(node, "POST", `/databases/imported${index}/import`, file);
  }
  // Over 16 MiB of the layers of `shop` then wait, as after a compaction of a larger database.
  delayedUntil = Date.now() + 5000;
}

/** Each commit rewrites 1 MB. */
export async function writeCommits(node, commitCount) {
  for (let index = 0; index < commitCount; ++index) {
    const firstKey = (index * 10) % ROW_COUNT;
    await requireSql(
      node,
      "shop",
      `UPDATE t SET v = randomblob(100000) WHERE k > ${firstKey} AND k <= ${firstKey + 10}`,
    );
    await sleep(50);
  }
}
