// A database with waiting queries must have an owner in its status, also while a relocation moves its manifest.
// The proxy delays the freeze (M2) until a write and a status request have been sent. CONTROL=1 sends them after it.
// Bug id: lifecycle-02.
import { IS_CONTROL, reportVerdict, sleep, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const usNode = await cluster.addNode("us-1", "us");
const euNode = await cluster.addNode("eu-1", "eu", { usesProxy: true });
await waitUntil(
  async () => (await cluster.readFormatLevel(euNode)) >= 3,
  60000,
  "the format level is at least 3",
);
await cluster.requireAdmin(usNode, "PUT", "/databases/shop", {});
await cluster.requireSql(usNode, "shop", "CREATE TABLE item (label)");

// The database sleeps, so the first manifest that eu-1 writes in the old bucket is the frozen one.
let isFreezing = false;
let resumeFreeze;
const freezeAction = new Promise((resolve) => (resumeFreeze = () => resolve("pass")));
euNode.proxy.intercept = (request) => {
  if (request.method !== "PUT" || !/^\/bucket-us\/.*manifests\/shop$/.test(request.url))
    return "pass";
  isFreezing = true;
  return freezeAction;
};
await cluster.requireAdmin(usNode, "PATCH", "/databases/shop", { primary_region: "eu" });
await waitUntil(() => isFreezing, 60000, "the relocation freezes the source");
if (IS_CONTROL) resumeFreeze();
const write = cluster.requireSql(euNode, "shop", "INSERT INTO item VALUES (1)");
await (IS_CONTROL ? write : sleep(200));
const pendingStatus = cluster.requireAdmin(usNode, "GET", "/databases/shop");
await sleep(200);
resumeFreeze();
const [status] = await Promise.all([pendingStatus, write]);
reportVerdict(
  status.owner !== "eu-1",
  `status with a waiting write: state=${status.state} owner=${status.owner} data_region=${status.data_region}`,
);
