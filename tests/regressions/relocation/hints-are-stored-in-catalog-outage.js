// The catalog's bucket fails just after a creation in eu is confirmed. A location hint must still be stored in ap, so that its node can
// reach the database. CONTROL=1 starts the outage 500 ms later.
// Bug id: ops-93.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { pollUntil } from "../support/known_support.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ regions: ["us", "eu", "ap"] });
const creator = await cluster.addNode("eu-1", "eu", { usesProxy: true });
const reader = await cluster.addNode("ap-1", "ap", { usesProxy: true });
let isCatalogDown = false;
creator.proxy.intercept = reader.proxy.intercept = async ({ url }) => {
  if (!url.includes("bucket-us")) return "pass";
  await sleep(50);
  return isCatalogDown ? 503 : "pass";
};
await cluster.requireAdmin(creator, "PUT", "/databases/shop", {});
if (IS_CONTROL) await sleep(500);
isCatalogDown = true;
await pollUntil(async () => (await cluster.listKeys("ap", /manifests/)).length > 0, 15000, 100);
const read = await cluster.runSql(reader, "shop", "SELECT 1");
const hintKeys = await cluster.listKeys("ap", /manifests/);
reportVerdict(read.status !== 200, `the read got ${read.status}; ap has ${hintKeys.length} hints`);
