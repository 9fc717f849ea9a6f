// Shared by the reproductions of the data tools: the CLI, and the objects of the local store.
import { spawnSync } from "node:child_process";
import { WAKEDB, runPipeline, sendAdmin, sendRequest, waitUntil } from "./harness.js";

/** Runs `wakedb db ARGUMENTS --url NODE`. Returns { status, stdout, stderr }. */
export function runDbCommand(node, commandArguments, options = {}) {
  const env = Object.fromEntries(
    Object.entries(process.env).filter(([name]) => !name.startsWith("WAKEDB")),
  );
  return spawnSync(WAKEDB, ["db", ...commandArguments, "--url", node.url], {
    env,
    encoding: "utf8",
    timeout: 120000,
    ...options,
  });
}

/** Returns the response body, and throws unless the status is 2xx. */
export async function requireAdmin(node, method, adminPath, body) {
  const response = await sendAdmin(node, method, adminPath, body);
  if (response.status < 200 || response.status > 299)
    throw new Error(`${method} ${adminPath}: ${response.status} ${response.text}`);
  return response.json;
}

/** Returns the result of runPipeline, and throws if the request or a statement fails. */
export async function requireSql(node, database, statements) {
  const response = await runPipeline(node, database, statements);
  if (response.status !== 200 || response.errors.some(Boolean))
    throw new Error(`${statements}: ${response.status} ${response.text}`);
  return response;
}

/** Returns { bucket, key, sizeBytes } for every object of every bucket. */
export async function listObjects(cluster) {
  const objects = [];
  for (const bucket of new Set(cluster.nodes.map((node) => `wakedb-${node.region}`))) {
    for (let startAfter = "", isTruncated = true; isTruncated;) {
      const url = `${cluster.store.url}/${bucket}?list-type=2&start-after=${encodeURIComponent(startAfter)}`;
      let response;
      // Every store profile except "local" answers some requests with an injected 500 or 503.
      await waitUntil(
        async () => ![500, 503].includes((response = await sendRequest(url)).status),
        30000,
        `the store lists ${bucket}`,
      );
      if (response.status !== 200)
        throw new Error(`listing ${bucket}: ${response.status} ${response.text}`);
      for (const [, key, size] of response.text.matchAll(
        /<Key>(.*?)<\/Key>.*?<Size>(\d+)<\/Size>/gs,
      )) {
        objects.push({ bucket, key, sizeBytes: Number(size) });
        startAfter = key;
      }
      isTruncated = response.text.includes("<IsTruncated>true");
    }
  }
  return objects;
}

/** Returns the objects outside the log streams that contain the bytes of `marker`. */
export async function findObjectsWithMarker(cluster, marker) {
  const matches = [];
  for (const object of await listObjects(cluster)) {
    if (/^.\/log\//.test(object.key)) continue;
    const response = await fetch(`${cluster.store.url}/${object.bucket}/${object.key}`);
    if (Buffer.from(await response.arrayBuffer()).includes(marker)) matches.push(object);
  }
  return matches;
}

/** Creates a sleeping database of 2 MB whose incompressible rows and index keys all contain `marker`, and returns `marker`. */
export async function createMarkedDatabase(cluster, name, marker) {
  const [node] = cluster.nodes;
  await requireAdmin(node, "PUT", `/databases/${name}`, {});
  await requireSql(node, name, [
    "CREATE TABLE secrets (value BLOB PRIMARY KEY) WITHOUT ROWID",
    `WITH RECURSIVE counter(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM counter WHERE n < 2000)
     INSERT INTO secrets SELECT unhex(hex(randomblob(300)) || '${marker.toString("hex")}' || hex(randomblob(300))) FROM counter`,
  ]);
  await requireAdmin(node, "POST", `/databases/${name}/sleep`, {});
  if ((await findObjectsWithMarker(cluster, marker)).length === 0)
    throw new Error(`no object of ${name} contains the marker`);
  return marker;
}
