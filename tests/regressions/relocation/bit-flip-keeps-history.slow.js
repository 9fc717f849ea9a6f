// One bit that flips while a relocation reads a layer's history entry must not destroy a restore point.
// CONTROL=1 flips nothing.
// Bug id: known-20.
import { once } from "node:events";
import http from "node:http";
import { IS_CONTROL, reportVerdict, waitUntil } from "../support/harness.js";
import { pollUntil } from "../support/known_support.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({
  regions: ["us", "eu"],
  settings: {
    collection_grace_period: "2s",
    collection_step_interval: "10ms",
    collection_pass_interval: "1s",
  },
});
let damagedKey;
const proxy = http
  .createServer((request, response) => {
    request.pipe(
      http
        .request(
          {
            host: "127.0.0.1",
            port: cluster.storePort,
            method: request.method,
            path: request.url,
            headers: request.headers,
          },
          async (reply) => {
            const body = Buffer.concat(await reply.toArray());
            // A complete layer ends with its history entry. Hedged attempts of the one read get the same bytes.
            const isWholeLayer =
              reply.headers["content-range"] === `bytes 0-${body.length - 1}/${body.length}` &&
              /^\/bucket-us\/.\/layers\//.test(request.url);
            if (isWholeLayer && !IS_CONTROL && !damagedKey)
              ((damagedKey = request.url), setTimeout(() => (damagedKey = "none"), 1000));
            if (isWholeLayer && request.url === damagedKey) body[body.length - 12] ^= 1;
            response.writeHead(reply.statusCode, reply.headers).end(body);
          },
        )
        .on("error", () => response.destroy()),
    );
  })
  .listen(0, "127.0.0.1");
await once(proxy, "listening");
const usNode = await cluster.addNode("us-1", "us");
const euNode = await cluster.addNode("eu-1", "eu", {
  settings: { store_endpoint: `http://127.0.0.1:${proxy.address().port}` },
});
await waitUntil(
  async () => (await cluster.readFormatLevel(euNode)) >= 2,
  20000,
  "the format level is at least 2",
);

await cluster.requireAdmin(usNode, "PUT", "/databases/shop", {});
const { token } = await cluster.requireSql(usNode, "shop", [
  "CREATE TABLE item (label)",
  "INSERT INTO item VALUES ('earlier')",
]);
await cluster.requireSql(usNode, "shop", "UPDATE item SET label = 'later'");
await cluster.requireAdmin(usNode, "POST", "/databases/shop/sleep", {});
await cluster.requireAdmin(usNode, "PATCH", "/databases/shop", { primary_region: "eu" });
const isRelocated = await pollUntil(
  async () => (await cluster.requireAdmin(euNode, "GET", "/databases/shop")).data_region === "eu",
  20000,
);
if (!IS_CONTROL && !damagedKey) throw new Error("the proxy saw no read of a complete layer");
const isCollected =
  isRelocated &&
  (await pollUntil(async () => (await cluster.listKeys("us", /\/layers\//)).length === 0, 60000));
const fork = await cluster.sendAdmin(euNode, "PUT", "/databases/restored", {
  fork_from: { database: "shop", token },
});
reportVerdict(
  fork.status !== 201,
  `relocated=${isRelocated} originals_deleted=${isCollected}; fork at the earlier token: ${fork.status} ${fork.json?.message ?? ""}`,
);
