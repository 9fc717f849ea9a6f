// A relocation finds a damaged layer. The operator puts a good copy back (docs/operations.md, "Damaged objects"), and repeats `db move`.
// CONTROL=1 puts the good copy back before the first move.
// Bug id: ops-27.
import fs from "node:fs";
import { IS_CONTROL, reportVerdict, sendRequest, sleep, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const source = await cluster.addNode("us-1", "us");
const target = await cluster.addNode("eu-1", "eu");
for (const node of [source, target])
  await waitUntil(async () => (await cluster.readFormatLevel(node)) >= 3, 60000, "format level 3");
await cluster.requireAdmin(source, "PUT", "/databases/shop", {});
await cluster.requireSql(
  source,
  "shop",
  "CREATE TABLE files AS SELECT randomblob(3000000) AS body",
);
await cluster.requireAdmin(source, "POST", "/databases/shop/sleep", { drop_cache: true });
const [key] = await cluster.listKeys("us", /\/layers\//);
const url = cluster.buildObjectUrl("us", key);
const intactBytes = Buffer.from(await (await fetch(url)).arrayBuffer());
const damagedBytes = Buffer.from(intactBytes);
damagedBytes[2000000] ^= 1;
await sendRequest(url, { method: "PUT", body: damagedBytes });
if (!IS_CONTROL) {
  await cluster.requireAdmin(source, "PATCH", "/databases/shop", { primary_region: "eu" });
  await waitUntil(
    () => fs.readFileSync(target.log, "utf8").includes("relocation_deferred"),
    60000,
    "the relocation finds the damage",
  );
}
await sendRequest(url, { method: "PUT", body: intactBytes });
await cluster.requireAdmin(source, "POST", "/databases/shop/verify");
let dataRegion;
await cluster.requireAdmin(source, "PATCH", "/databases/shop", { primary_region: "eu" });
for (const deadline = Date.now() + 60000; dataRegion !== "eu" && Date.now() < deadline;) {
  await sleep(250);
  dataRegion = (await cluster.requireAdmin(source, "GET", "/databases/shop")).data_region;
}
reportVerdict(
  dataRegion !== "eu",
  `data_region is ${dataRegion} after the repair and a move to eu`,
);
