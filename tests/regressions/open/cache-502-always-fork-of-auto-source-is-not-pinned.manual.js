// A fork with cache_policy "always" reads its layers from the file of an "auto" source. That file is neither copied
// to the fork's second node nor protected from eviction. CONTROL=1 never caches the source, so forks have own copies.
import {
  addCachingNode,
  createDatabase,
  MIB,
  pollUntil,
  readCachedBytes,
} from "../support/cache_support.js";
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

/** Reads scattered rows for `durationMs`, each time after dropping the memory cache. */
async function readRows(cluster, node, name, rowCount, durationMs) {
  for (const deadline = Date.now() + durationMs; Date.now() < deadline;) {
    for (let index = 0; index < 20; index++) {
      const id = 1 + Math.floor(Math.random() * rowCount);
      await cluster.requireSql(node, name, `SELECT length(body) FROM items WHERE id = ${id}`);
    }
    await cluster.requireAdmin(node, "POST", `/databases/${name}/sleep`, { drop_cache: "memory" });
  }
}

async function createSource(cluster, node) {
  const source = await createDatabase(cluster, node, "source", 10000);
  if (!IS_CONTROL) await readRows(cluster, node, "source", 10000, 4000);
  await sleep(5000);
  return source;
}

const createFork = (cluster, node, name) =>
  cluster.requireAdmin(node, "PUT", `/databases/${name}`, {
    fork_from: { database: "source" },
    cache_policy: "always",
  });

/** Returns the fork's cached fraction after "auto" databases have filled the cache. */
async function measureEviction() {
  const cluster = await ManualCluster.start({ settings: { cache_bytes: "26MiB" } });
  const node = await addCachingNode(cluster, "us-1", "us");
  for (const name of ["busy1", "busy2"]) await createDatabase(cluster, node, name, 10000);
  await createSource(cluster, node);
  await createFork(cluster, node, "fork");
  const readFraction = async () => {
    const status = await cluster.requireAdmin(node, "GET", "/databases/fork");
    return status.cached_bytes / status.layer_bytes;
  };
  if (!(await pollUntil(async () => (await readFraction()) > 0.9, 20000)))
    throw new Error("the fork was not cached within 20 s");
  for (const name of ["busy1", "busy2"]) await readRows(cluster, node, name, 10000, 15000);
  await sleep(5000);
  return readFraction();
}

/** Returns the number of forks whose layers are on fewer than two nodes. */
async function countSingleCopies(forkCount) {
  const cluster = await ManualCluster.start();
  for (const index of [1, 2, 3, 4]) await addCachingNode(cluster, `us-${index}`, "us");
  await sleep(2000);
  const [node] = cluster.nodes;
  const source = await createSource(cluster, node);
  const forks = [];
  for (let index = 0; index < forkCount; index++)
    forks.push(await createFork(cluster, node, `fork${index}`));
  const hasLayers = (holder, fork) => {
    const ownBytes = readCachedBytes(holder, fork.id);
    return ownBytes > 0 && ownBytes + readCachedBytes(holder, source.id) > 9 * MIB;
  };
  const countForks = () =>
    forks.filter((fork) => cluster.nodes.filter((holder) => hasLayers(holder, fork)).length < 2)
      .length;
  await pollUntil(() => countForks() === 0, 45000);
  return countForks();
}

const FORK_COUNT = 8;
const [cachedFraction, singleCopyCount] = await Promise.all([
  measureEviction(),
  countSingleCopies(FORK_COUNT),
]);
reportVerdict(
  cachedFraction < 0.9 || singleCopyCount > 0,
  `${Math.round(100 * cachedFraction)}% of the "always" fork is cached after reads of "auto" databases, and ` +
    `${singleCopyCount} of ${FORK_COUNT} such forks have fewer than two copies`,
);
