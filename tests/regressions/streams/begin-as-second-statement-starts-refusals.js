// An execute whose second statement is BEGIN fails with SQL_MANY_STATEMENTS but starts no refusals, so a pipelined
// DELETE autocommits despite its ROLLBACK. CONTROL=1 puts the BEGIN first.
// Bug id: client-131.
import { IS_CONTROL, reportVerdict, requirePackage } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
await cluster.requireSql(node, "db", "CREATE TABLE item(a)");
const hrana = requirePackage("@libsql/hrana-client");
const clients = {
  HTTP: hrana.openHttp(`${node.url}/db/db/`),
  WebSocket: hrana.openWs(`${node.url.replace("http", "ws")}/db/db/`),
};
const failures = [];
for (const [transport, client] of Object.entries(clients)) {
  await cluster.requireSql(node, "db", "INSERT INTO item VALUES (1)");
  await client.getVersion();
  const stream = client.openStream();
  await Promise.allSettled([
    stream.run(IS_CONTROL ? "BEGIN; PRAGMA foreign_keys = ON" : "PRAGMA foreign_keys = ON; BEGIN"),
    stream.run("DELETE FROM item"),
    stream.run("ROLLBACK"),
  ]);
  const [rows] = (await cluster.requireSql(node, "db", "SELECT * FROM item")).rows;
  if (rows.length === 0) failures.push(transport);
}
reportVerdict(failures.length > 0, `transports that committed the DELETE: [${failures}]`);
