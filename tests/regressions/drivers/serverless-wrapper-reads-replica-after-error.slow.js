// A partition separates two regions, and a write of @wakedb/serverless fails. Its later reads with a staleness bound must
// still use the replica. CONTROL=1 omits that write. STOCK_DRIVER=1 uses @tursodatabase/serverless, which passes.
// Bug id: client-621.
import { startTcpProxy } from "../support/core_cluster.js";
import { IS_CONTROL, findFreePort, reportVerdict, sleep, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const { connect } = await import(
  process.env.STOCK_DRIVER ? "@tursodatabase/serverless" : "@wakedb/serverless"
);
const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const proxies = [];
async function addNode(region) {
  const peerPort = await findFreePort();
  proxies.push(await startTcpProxy(peerPort));
  return cluster.addNode(`${region}-1`, region, {
    settings: {
      peer_listen: `127.0.0.1:${peerPort}`,
      advertise_peer_address: `127.0.0.1:${proxies.at(-1).port}`,
    },
  });
}
const primary = await addNode("us");
const replica = await addNode("eu");
await waitUntil(
  async () => (await cluster.readFormatLevel(replica)) >= 4,
  60000,
  "responses have stream URLs",
);
await cluster.requireAdmin(primary, "PUT", "/databases/app", {});
const INSERT = "INSERT INTO items VALUES (1)";
await cluster.requireSql(primary, "app", ["CREATE TABLE items (id)", INSERT]);

const SELECT = "/*+ max_staleness_ms=600000 */ SELECT count(*) FROM items";
await waitUntil(
  async () =>
    (await cluster.runSql(replica, "app", SELECT)).headers
      .get("wakedb-served-by")
      ?.includes("replica"),
  60000,
  "the replica serves reads",
);
const connection = connect({ url: `${replica.url}/db/app/` });
await connection.get(SELECT);
proxies.forEach((proxy) => proxy.cut());
// The replica cannot prove a linearizable read while the primary commits.
void (async () => {
  for (; ; await sleep(20)) await cluster.runSql(primary, "app", INSERT);
})();

const failures = [];
for (const [description, write] of Object.entries({
  "run()": () => connection.run(INSERT),
  "transactionAsync()": connection.transactionAsync((transaction) => transaction.run(INSERT)),
})) {
  if (!IS_CONTROL && (await write().catch(() => undefined))) throw new Error("a write succeeded");
  await connection.get(SELECT).catch((error) => failures.push(`${description}: ${error.message}`));
}
reportVerdict(failures.length > 0, failures.join("; ") || "the replica served each read");
