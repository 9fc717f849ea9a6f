// A relocation of 275 MB must finish over a steady link of 3.5 MB/s, which needs 80 s.
// CONTROL=1 gives the link 30 MB/s.
// Bug id: ops-28.
import fs from "node:fs";
import { IS_CONTROL, reportVerdict, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { startSlowLink } from "../support/slow_link.js";

const BYTES_PER_SECOND = IS_CONTROL ? 30e6 : 3.5e6;
const cluster = await ManualCluster.start({
  regions: ["us", "eu"],
  settings: { memory_limit: "4GiB" },
});

const link = await startSlowLink(cluster.storePort, BYTES_PER_SECOND);
const sourceUrl = `s3://bucket-us?endpoint=http://127.0.0.1:${link.port}`;

const source = await cluster.addNode("us-1", "us");
const target = await cluster.addNode("eu-1", "eu", {
  settings: { store: sourceUrl, region_store: [`us=${sourceUrl}`, "eu=s3://bucket-eu"] },
});
await cluster.requireAdmin(source, "PUT", "/databases/shop", {});
await cluster.requireSql(
  source,
  "shop",
  "CREATE TABLE files AS WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r LIMIT 264000) SELECT randomblob(1000) AS body FROM r",
);
const { layer_bytes: layerBytes } = await cluster.requireAdmin(source, "PATCH", "/databases/shop", {
  primary_region: "eu",
});
const findOutcome = () =>
  /(database_relocated|relocation_deferred).*/.exec(fs.readFileSync(target.log, "utf8"));
await waitUntil(findOutcome, 240000, "the first attempt of the relocation ends");
reportVerdict(
  findOutcome()[1] !== "database_relocated",
  `${link.downloadedBytes} bytes downloaded for ${layerBytes} bytes of layers: ${findOutcome()[0]}`,
);
