// Every node runs this release with max_format_level = 3. A purge during a relocation returns 200, and leaves the rows in the store.
// CONTROL=1 omits the setting.
// Bug id: ops-26.
import { IS_CONTROL, reportVerdict, sleep, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const MARKER = "CONFIDENTIAL-ROW";
const regions = ["us", "eu"];
const cluster = await ManualCluster.start({
  regions,
  settings: IS_CONTROL ? {} : { max_format_level: 3 },
});
const source = await cluster.addNode("us-1", "us");
const target = await cluster.addNode("eu-1", "eu", { usesProxy: true });
await cluster.requireAdmin(source, "PUT", "/databases/shop", {});
await cluster.requireSql(
  source,
  "shop",
  `CREATE TABLE secrets AS SELECT unhex(hex(randomblob(2000)) || hex('${MARKER}') || hex(randomblob(2000))) AS body`,
);
let isCopying = false;
target.proxy.intercept = async (request) => {
  if (request.method !== "PUT" || !request.url.includes("/layers/")) return "pass";
  isCopying = true;
  await sleep(900);
  return "pass";
};
await cluster.requireAdmin(source, "PATCH", "/databases/shop", { primary_region: "eu" });
await waitUntil(() => isCopying, 10000, "the relocation copies a layer");
await cluster.requireAdmin(source, "DELETE", "/databases/shop?purge=true");
await sleep(1500);
const matches = [];
for (const region of regions) {
  for (const key of await cluster.listKeys(region)) {
    const response = await fetch(cluster.buildObjectUrl(region, key));
    if (Buffer.from(await response.arrayBuffer()).includes(MARKER))
      matches.push(`${region}:${key}`);
  }
}
reportVerdict(matches.length > 0, `${matches.length} objects hold the purged row ${matches}`);
