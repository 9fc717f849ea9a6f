// A relocation of 275 MB must finish over a steady link of 3.5 MB/s, which needs 80 s.
// CONTROL=1 gives the link 30 MB/s.
import { once } from "node:events";
import fs from "node:fs";
import net from "node:net";
import { IS_CONTROL, reportVerdict, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const BYTES_PER_SECOND = IS_CONTROL ? 30e6 : 3.5e6;
const UNQUEUED_BYTES_PER_RESPONSE = 128 * 1024;
const cluster = await ManualCluster.start({
  regions: ["us", "eu"],
  settings: { memory_limit: "4GiB" },
});

// Limits only the large responses of the source bucket to the target node.
let idleTime = 0;
let downloadedBytes = 0;
const link = net
  .createServer({ noDelay: true }, (client) => {
    const upstream = net.connect({ port: cluster.storePort, host: "127.0.0.1", noDelay: true });
    let responseBytes = 0;
    client.on("data", () => (responseBytes = 0)).pipe(upstream);
    upstream.on("data", (chunk) => {
      client.write(chunk);
      downloadedBytes += chunk.length;
      responseBytes += chunk.length;
      if (responseBytes <= UNQUEUED_BYTES_PER_RESPONSE) return;
      idleTime =
        Math.max(idleTime, performance.now() - 10) + (1000 * chunk.length) / BYTES_PER_SECOND;
      upstream.pause();
      setTimeout(() => upstream.resume(), Math.max(0, idleTime - performance.now()));
    });
    for (const socket of [client, upstream])
      socket
        .on("error", () => {})
        .on("close", () => {
          client.destroy();
          upstream.destroy();
        });
  })
  .listen(0, "127.0.0.1");
await once(link, "listening");
const sourceUrl = `s3://bucket-us?endpoint=http://127.0.0.1:${link.address().port}`;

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
  `${downloadedBytes} bytes downloaded for ${layerBytes} bytes of layers: ${findOutcome()[0]}`,
);
