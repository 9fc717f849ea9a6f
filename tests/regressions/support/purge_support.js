// Shared by the scripts that look for a purged database's rows in the store.
import { once } from "node:events";
import http from "node:http";
import { buffer } from "node:stream/consumers";
import { waitUntil } from "./harness.js";

export const MARKER = "CONFIDENTIAL-ROW";
// Random padding keeps the pages incompressible, so the marker is stored literally.
export const INSERT_MARKED_ROW = `INSERT INTO item VALUES (unhex(hex(randomblob(1900)) || hex('${MARKER}') || hex(randomblob(1900))))`;

export async function createItemDatabase(cluster, node, name) {
  await cluster.requireAdmin(node, "PUT", `/databases/${name}`, {});
  await cluster.requireSql(node, name, "CREATE TABLE item (value)");
}

/** A write that wakes a database would be stored in its manifest, so a read wakes it first. */
export async function insertMarkedRowsIntoLog(cluster, node, name) {
  await cluster.requireSql(node, name, "SELECT 1");
  await cluster.requireSql(node, name, Array(10).fill(INSERT_MARKED_ROW));
}

export async function listMarkedKeys(cluster, region = "us") {
  const markedKeys = [];
  for (const key of await cluster.listKeys(region)) {
    const response = await fetch(cluster.buildObjectUrl(region, key));
    if (Buffer.from(await response.arrayBuffer()).includes(MARKER)) markedKeys.push(key);
  }
  return markedKeys;
}

/** Waits until the jobs in the response to a purge have succeeded. */
export async function waitForPurge(cluster, node, { jobs = [] }) {
  for (const { id } of jobs) {
    const hasSucceeded = async () =>
      (await cluster.requireAdmin(node, "GET", `/jobs/${id}`)).state === "succeeded";
    await waitUntil(hasSucceeded, 120000, `job ${id} succeeds`);
  }
}

/**
 * Makes the store proxy of `node` keep the first PUT of each URL that `isDelayed(request)` selects, and reset its connection.
 * Returns { listUrls, deliverPuts } for the PUTs that it has kept.
 */
export function delayFirstPuts(cluster, node, isDelayed) {
  const deliveries = new Map();
  node.proxy.intercept = async (request) => {
    const { method, url, headers } = request;
    if (method !== "PUT" || deliveries.has(url) || !isDelayed(request)) return "pass";
    // The node closes the connection of a request whose hedge has won.
    const body = await buffer(request).catch(() => null);
    if (body === null) return "reset";
    deliveries.set(url, async () => {
      const options = { host: "127.0.0.1", port: cluster.storePort, method, path: url, headers };
      const [response] = await once(
        http.request({ ...options, agent: false }).end(body),
        "response",
      );
      response.resume();
    });
    return "reset";
  };
  return {
    listUrls: () => [...deliveries.keys()],
    deliverPuts: () => Promise.all([...deliveries.values()].map((deliverPut) => deliverPut())),
  };
}

/** Overwrites the first object of the default bucket whose key matches `pattern`. Returns a function that restores it. */
export async function damageObject(cluster, pattern) {
  const [key] = await cluster.listKeys("us", pattern);
  if (!key) throw new Error(`no key matches ${pattern}`);
  const url = cluster.buildObjectUrl("us", key);
  const putObject = async (body) => {
    if (!(await fetch(url, { method: "PUT", body })).ok)
      throw new Error(`the PUT of ${key} failed`);
  };
  const bytes = await (await fetch(url)).arrayBuffer();
  await putObject(Buffer.alloc(1));
  return () => putObject(bytes);
}
