// Over WebSocket, a request that commits 255 inner savepoints with one outer RELEASE succeeds, but its stream then
// refuses statements and reports a failure or rollback. CONTROL=1 uses 254 inner savepoints.
// Bug id: client-133.
import { IS_CONTROL, reportVerdict, requirePackage } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
await cluster.requireSql(node, "db", "CREATE TABLE item(a)");
const stream = requirePackage("@libsql/hrana-client")
  .openWs(`${node.url.replace("http", "ws")}/db/db/`)
  .openStream();
await stream.client().getVersion();
const inserts = "SAVEPOINT b; INSERT INTO item VALUES (1);".repeat(IS_CONTROL ? 254 : 255);
await stream.sequence(`SAVEPOINT a; ${inserts} RELEASE a`);
const [{ reason }] = await Promise.allSettled([stream.query("SELECT 1")]);
reportVerdict(reason !== undefined, `the next query: ${reason?.message ?? "succeeded"}`);
