// Helpers for scripts about the disk cache and cache_store.
import fs from "node:fs";
import path from "node:path";

import { waitUntil } from "./harness.js";

export const MIB = 1024 * 1024;

export function addCachingNode(cluster, id, region, settings = {}) {
  const cacheDirectory = path.join(cluster.directory, `cache-${id}`);
  fs.mkdirSync(cacheDirectory, { recursive: true });
  return cluster.addNode(id, region, { settings: { cache_dir: cacheDirectory, ...settings } });
}

/** Returns the allocated bytes of the database's file in the node's cache_dir, or 0 without a file. */
export function readCachedBytes(node, databaseId) {
  const file = path.join(node.settings.cache_dir, databaseId);
  return (fs.statSync(file, { throwIfNoEntry: false })?.blocks ?? 0) * 512;
}

/** Creates a sleeping, uncached database with `rowCount` incompressible rows of 1,000 bytes. Returns its status. */
export async function createDatabase(cluster, node, name, rowCount, settings = {}) {
  await cluster.requireAdmin(node, "PUT", `/databases/${name}`, settings);
  await cluster.requireSql(node, name, [
    "CREATE TABLE items(id INTEGER PRIMARY KEY, body)",
    `INSERT INTO items SELECT value, randomblob(1000) FROM generate_series(1, ${rowCount})`,
  ]);
  await cluster.requireAdmin(node, "POST", `/databases/${name}/sleep`, { drop_cache: true });
  return cluster.requireAdmin(node, "GET", `/databases/${name}`);
}

/** Returns whether `predicate` has become true within `timeoutMs`. */
export const pollUntil = (predicate, timeoutMs) =>
  waitUntil(predicate, timeoutMs, "the condition").then(
    () => true,
    () => false,
  );
