// Over WebSocket, a failed sequence that skips a BEGIN starts no refusals if it also releases an inner savepoint.
// A pipelined INSERT then autocommits despite the ROLLBACK. CONTROL=1 omits the savepoint.
// Bug id: client-120.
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
await Promise.allSettled([
  stream.sequence(`SELECT missing; BEGIN; ${IS_CONTROL ? "" : "SAVEPOINT b; RELEASE b;"}`),
  stream.run("INSERT INTO item VALUES (1)"),
  stream.run("ROLLBACK"),
]);
const [rows] = (await cluster.requireSql(node, "db", "SELECT * FROM item")).rows;
reportVerdict(rows.length > 0, `${rows.length} rows after the ROLLBACK, expected 0`);
