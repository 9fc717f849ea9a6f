// A node must refuse a store without read-after-write consistency. The proxy imitates one that caches the absence of a key.
// CONTROL=1 omits that cache, and expects the node to start.
// Bug id: K23.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster, startStoreProxy } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const proxy = await startStoreProxy(cluster.storePort);
const firstMethods = new Map();
proxy.intercept = (request) => {
  if (IS_CONTROL || !request.url.includes("/checks/")) return "pass";
  if (!firstMethods.has(request.url)) firstMethods.set(request.url, request.method);
  if (request.method === "GET" && firstMethods.get(request.url) === "GET") request.url += "-absent";
  return "pass";
};
const outcome = await cluster
  .addNode("us-1", "us", { settings: { store_endpoint: proxy.url } })
  .then(
    () => "the node started",
    (error) => error.message.trim().split("\n").at(-1),
  );
reportVerdict(!outcome.includes(IS_CONTROL ? "started" : "state before a finished PUT"), outcome);
