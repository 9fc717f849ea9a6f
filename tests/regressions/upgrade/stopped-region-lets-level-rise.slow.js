// The last node of region eu is removed under 0.3.0, and its bucket stays in region_store. Two hours later the rest is upgraded.
// The proxy makes those hours pass: in listings, it dates every heartbeat of eu two hours back.
// CONTROL=1 keeps eu in the default bucket.
// Bug id: ops-05.
import { once } from "node:events";
import http from "node:http";
import { IS_CONTROL, PREVIOUS_WAKEDB, reportVerdict, sleep, WAKEDB } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const AGE_MS = 2 * 3600 * 1000;
const cluster = await ManualCluster.start({ regions: IS_CONTROL ? ["us"] : ["us", "eu"] });
const previousRelease = { binary: PREVIOUS_WAKEDB };
const usNode = await cluster.addNode("us-1", "us", previousRelease);
const euNode = await cluster.addNode("eu-1", "eu", previousRelease);
await cluster.requireAdmin(usNode, "PUT", "/databases/shop", {});
await cluster.requireSql(usNode, "shop", "CREATE TABLE orders(x)");
await cluster.stopNode(euNode);

const ageEntry = (entry) =>
  !entry.includes("<Key>nodes/eu/")
    ? entry
    : entry.replace(/(?<=<LastModified>).*?(?=<)/, (time) =>
        new Date(Date.parse(time) - AGE_MS).toISOString(),
      );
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
            let body = Buffer.concat(await reply.toArray());
            if (request.url.includes("list-type=2"))
              body = Buffer.from(body.toString().replace(/<Contents>.*?<\/Contents>/gs, ageEntry));
            response
              .writeHead(reply.statusCode, { ...reply.headers, "content-length": body.length })
              .end(body);
          },
        )
        .on("error", () => response.destroy()),
    );
  })
  .listen(0, "127.0.0.1");
await once(proxy, "listening");

await cluster.stopNode(usNode);
Object.assign(usNode, {
  binary: WAKEDB,
  settings: { store_endpoint: `http://127.0.0.1:${proxy.address().port}` },
});
await cluster.startNode(usNode);
let level = 3;
for (const deadline = Date.now() + 30000; level < 4 && Date.now() < deadline; await sleep(500))
  level = await cluster.readFormatLevel(usNode);
const revocation = await cluster.sendAdmin(usNode, "POST", "/databases/shop/revoke-tokens", {});
const deletion = await cluster.sendAdmin(usNode, "DELETE", "/databases/shop");
const undeletion = await cluster.sendAdmin(usNode, "POST", "/databases/shop/undelete", {});
reportVerdict(
  level < 4,
  `30 s after the last upgrade: format_level=${level} revoke=${revocation.status} delete=${deletion.status} undelete=${undeletion.status}`,
);
