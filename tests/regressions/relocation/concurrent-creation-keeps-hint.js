// Nodes in eu and ap create the same name at once. The one in ap gets 409, and must not remove the location hint of the live
// database, which ap needs during a later outage of the catalog's bucket. CONTROL=1 sends the creations one after the other.
// Bug id: ops-120.
import { IS_CONTROL, reportVerdict, sleep, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { createItemDatabase } from "../support/purge_support.js";

const cluster = await ManualCluster.start({ regions: ["us", "eu", "ap"] });
const euNode = await cluster.addNode("eu-1", "eu", { usesProxy: true });
const apNode = await cluster.addNode("ap-1", "ap", { usesProxy: true });
const hasHint = async () => (await cluster.listKeys("ap", /manifests\/shop$/)).length > 0;
const sendCreation = () => cluster.sendAdmin(apNode, "PUT", "/databases/shop", {});
let hasReadEntry = false;
let isDelayed = false;
apNode.proxy.intercept = async ({ url }) => {
  hasReadEntry ||= url.endsWith("/catalog/shop");
  if (!hasReadEntry || !/bucket-ap.*manifests\/shop$/.test(url)) return "pass";
  isDelayed = true;
  while (!(await hasHint())) await sleep(10);
  return "pass";
};
const concurrentCreation = IS_CONTROL ? null : sendCreation();
if (!IS_CONTROL) await waitUntil(() => isDelayed, 10000, "ap-1 has read the catalog entry");
await createItemDatabase(cluster, euNode, "shop");
await waitUntil(hasHint, 10000, "ap has the hint");
const creation = await (concurrentCreation ?? sendCreation());
euNode.proxy.intercept = apNode.proxy.intercept = ({ url }) =>
  url.startsWith("/bucket-us") ? 503 : "pass";
const read = await cluster.runSql(apNode, "shop", "SELECT * FROM item");
reportVerdict(
  read.status !== 200,
  `the second creation got ${creation.status}; the read got ${read.status}`,
);
