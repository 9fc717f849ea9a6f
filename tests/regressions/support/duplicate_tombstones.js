// Shared by the scripts in which duplicates of a creator's tombstone PUTs arrive after the loss of the manifest.
import { buffer } from "node:stream/consumers";
import { IS_CONTROL, reportVerdict, sendRequest, waitUntil } from "./harness.js";
import { ManualCluster } from "./ops_cluster.js";
import { createItemDatabase } from "./purge_support.js";

/** Repeats the first `putCount` PUTs of the manifest's key. The name must stay in use, and restoring the manifest must repair it. */
export async function checkDuplicateTombstones(putCount, { losesMarker = false } = {}) {
  const cluster = await ManualCluster.start();
  const node = await cluster.addNode("us-1", "us", { usesProxy: true });
  const storedPuts = [];
  let hasRecord = false;
  node.proxy.intercept = async (request) => {
    const { method, url, headers } = request;
    hasRecord ||= method === "PUT" && url.includes("/databases/");
    if (hasRecord || method !== "PUT" || !url.endsWith("/manifests/shop")) return "pass";
    if (storedPuts.some((put) => put.headers["if-match"] === headers["if-match"])) return "pass";
    // The store applies the PUT, and its response is lost.
    const body = await buffer(request).catch(() => null);
    const put = { method, headers, body };
    if (body && (await sendRequest(cluster.storeUrl + url, put)).status === 200)
      storedPuts.push(put);
    return "reset";
  };
  await createItemDatabase(cluster, node, "shop");
  await waitUntil(
    async () => (await cluster.listKeys("us", /\/created\//)).length > 0,
    60000,
    "the creation marker is stored",
  );
  await cluster.stopNode(node);
  for (const markerKey of losesMarker ? await cluster.listKeys("us", /\/created\//) : [])
    await sendRequest(cluster.buildObjectUrl("us", markerKey), { method: "DELETE" });

  const [key] = await cluster.listKeys("us", /manifests\/shop$/);
  const manifestUrl = cluster.buildObjectUrl("us", key);
  const manifestBytes = await (await fetch(manifestUrl)).arrayBuffer();
  await sendRequest(manifestUrl, { method: "DELETE" });
  for (const put of storedPuts.slice(0, IS_CONTROL ? 0 : putCount))
    await sendRequest(manifestUrl, put);
  await cluster.startNode(node);
  const read = await cluster.runSql(node, "shop", "SELECT * FROM item");
  const creation = await cluster.sendAdmin(node, "PUT", "/databases/shop", {});
  const isLossReported = [read, creation].every(({ text }) => text.includes("CORRUPT"));
  if (isLossReported) {
    await fetch(manifestUrl, { method: "PUT", body: manifestBytes });
    await cluster.requireSql(node, "shop", "SELECT * FROM item");
  }
  reportVerdict(
    !isLossReported,
    `the read got ${read.status}; the creation got ${creation.status}`,
  );
}
