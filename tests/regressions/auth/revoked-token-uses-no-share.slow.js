// The read-only token of a deleted database opens WebSockets to the name's next database, and stores SQL on them.
// CONTROL=1 uses a token of another name.
// Bug id: ops-10.
import { IS_CONTROL, reportVerdict, requirePackage } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { openWebSocket } from "../support/ops_websocket.js";

const cluster = await ManualCluster.start({
  usesAuthentication: true,
  settings: { memory_limit: "2GiB" },
});
const node = await cluster.addNode("us-1", "us");
const revokedToken = cluster.signToken({ id: IS_CONTROL ? "other" : "shop", a: "ro" });
await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
await cluster.requireAdmin(node, "DELETE", "/databases/shop");
await cluster.requireAdmin(node, "PUT", "/databases/shop", {});

let storedBytes = 0;
for (
  let sizeBytes = 1 << 20, connectionCount = 0;
  sizeBytes >= 1 && connectionCount < 60;
  ++connectionCount
) {
  const client = await openWebSocket(node, "shop", revokedToken);
  for (let sqlId = 0; sqlId < 7 && sizeBytes >= 1; ++sqlId) {
    const { error } = await client.sendRequest({
      type: "store_sql",
      sql_id: sqlId,
      sql: "x".repeat(sizeBytes),
    });
    if (error) sizeBytes >>= 1;
    else storedBytes += sizeBytes;
  }
}
const tenant = requirePackage("@libsql/client").createClient({
  url: `${node.url.replace("http", "ws")}/db/shop/`,
  authToken: cluster.signToken({ id: "shop" }),
});
const outcome = await tenant
  .batch(["CREATE TABLE orders(x)", "INSERT INTO orders VALUES (1)"], "write")
  .then(
    () => "ok",
    (error) => error.message,
  );
reportVerdict(
  outcome !== "ok",
  `the revoked token holds ${storedBytes} bytes of the database's stored SQL; the new tenant's batch: ${outcome}`,
);
