// After a crash between relocation steps M3 and M4, a wake in the new region must finish the relocation.
// The catalog is in ap, and the database moves from us to eu. CONTROL=1 lets M4 finish before the crash.
// Bug id: known-26.
import { IS_CONTROL, reportVerdict, sendRequest, sleep, waitUntil } from "../support/harness.js";
import { pollUntil } from "../support/known_support.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ regions: ["ap", "us", "eu"] });
const usNode = await cluster.addNode("us-1", "us");
const euNode = await cluster.addNode("eu-1", "eu", { usesProxy: true });
await waitUntil(
  async () => (await cluster.readFormatLevel(euNode)) >= 2,
  20000,
  "the format level is at least 2",
);
await cluster.requireAdmin(usNode, "PUT", "/databases/shop", {});
await cluster.requireSql(usNode, "shop", [
  "CREATE TABLE item (label)",
  "INSERT INTO item VALUES ('kept')",
]);
const [entryKey] = await cluster.listKeys("ap", /catalog\/shop$/);
const readEntryEtag = async () =>
  (await sendRequest(cluster.buildObjectUrl("ap", entryKey))).headers.get("etag");
const initialEtag = await readEntryEtag();

let isUpdatingEntry = false;
euNode.proxy.intercept = (request) => {
  if (request.method !== "PUT" || !request.url.endsWith(entryKey)) return "pass";
  isUpdatingEntry = true;
  return IS_CONTROL ? "pass" : new Promise(() => {});
};
await cluster.requireAdmin(usNode, "PATCH", "/databases/shop", { primary_region: "eu" });
await waitUntil(() => isUpdatingEntry, 30000, "M4 updates the catalog entry");
await sleep(500);
await cluster.stopNode(euNode, "SIGKILL");
// The old region is retired, so no collection pass visits its bucket.
await cluster.stopNode(usNode);
euNode.proxy.intercept = () => "pass";
await cluster.startNode(euNode);
await cluster.requireSql(euNode, "shop", "INSERT INTO item VALUES ('after the crash')");
const isFinished = await pollUntil(async () => (await readEntryEtag()) !== initialEtag, 20000);
const { data_region: dataRegion } = await cluster.requireAdmin(euNode, "GET", "/databases/shop");

// The old bucket then has an outage.
euNode.proxy.intercept = (request) => (request.url.startsWith("/bucket-us") ? 503 : "pass");
const read = await cluster.runSql(euNode, "shop", "SELECT count(*) FROM item");
const deletion = await cluster.sendAdmin(euNode, "DELETE", "/databases/shop");
const creation = await cluster.sendAdmin(euNode, "PUT", "/databases/shop", {});
reportVerdict(
  !isFinished,
  `catalog entry updated after the wake: ${isFinished}; data_region=${dataRegion}; without the old bucket: read ${read.status}, delete ${deletion.status}, create ${creation.status}`,
);
