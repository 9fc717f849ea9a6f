// If the store answers a replica's request for a page with 403, a concurrent transaction there gets 500 and is lost,
// although the primary could continue it. CONTROL=1 answers 503 instead.
import { IS_CONTROL, reportVerdict, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { makeSequence, Stream } from "../support/txn_streams.js";

const cluster = await ManualCluster.start({
  regions: ["us", "eu"],
  settings: { idle_transaction_timeout: "1m" },
});
const usNode = await cluster.addNode("a", "us");
const euNode = await cluster.addNode("b", "eu", { usesProxy: true });
await waitUntil(
  async () => (await cluster.readFormatLevel(euNode)) >= 4,
  30000,
  "the format level is 4",
);
await cluster.requireAdmin(usNode, "PUT", "/databases/shop", {});
await cluster.requireSql(
  usNode,
  "shop",
  makeSequence(`CREATE TABLE visit (page); CREATE TABLE item (id INTEGER PRIMARY KEY, stock, image);
    INSERT INTO item SELECT value, 5, randomblob(3000) FROM generate_series(1, 10000)`),
);
await cluster.requireAdmin(usNode, "POST", "/databases/shop/sleep", { drop_cache: true });
await cluster.requireSql(usNode, "shop", "INSERT INTO visit VALUES ('home')");

let stream;
await waitUntil(
  async () => {
    await stream?.sendRequests("ROLLBACK", /* keepOpen= */ false);
    stream = new Stream(euNode, "shop");
    const response = await stream.sendRequests(["BEGIN CONCURRENT", "SELECT page FROM visit"]);
    return response.headers.get("wakedb-served-by")?.includes("replica");
  },
  30000,
  "a transaction runs on the replica",
);
const storeStatus = IS_CONTROL ? 503 : 403;
euNode.proxy.intercept = ({ method, url }) =>
  method === "GET" && url.includes("/layers/") ? storeStatus : "pass";

const describeResponse = ({ status, json, headers }) =>
  `${status} ${status === 200 ? headers.get("wakedb-served-by") : json?.code}`;
const update = await stream.sendRequests("UPDATE item SET stock = stock - 1 WHERE id = 7000");
const commit = await stream.sendRequests("COMMIT");
const read = await cluster.runSql(
  euNode,
  "shop",
  "/*+ max_staleness_ms=60000 */ SELECT stock FROM item WHERE id = 3000",
);
reportVerdict(
  update.status !== 200 || commit.status !== 200,
  `UPDATE: ${describeResponse(update)}; COMMIT: ${describeResponse(commit)}; a bounded read: ${describeResponse(read)}`,
);
