// A token expires inside a WebSocket transaction. The client renews it with `hello`, and has pipelined the rest.
// CONTROL=1 uses a token that does not expire.
// Bug id: ops-08.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { openWebSocket } from "../support/ops_websocket.js";

const cluster = await ManualCluster.start({ usesAuthentication: true });
const node = await cluster.addNode("us-1", "us");
await cluster.requireAdmin(node, "PUT", "/databases/bank", {});
await cluster.requireSql(node, "bank", "CREATE TABLE entries(name)");
const expiryTimeMs = Date.now() + 2000;
const client = await openWebSocket(
  node,
  "bank",
  cluster.signToken({ id: "bank", ...(!IS_CONTROL && { exp: expiryTimeMs / 1000 }) }),
);
// An idle connection checks its token 1 s after its last message, so that message is sent shortly before the expiry.
await sleep(expiryTimeMs - 500 - Date.now());
for (const sql of ["BEGIN", "INSERT INTO entries VALUES ('first')"]) {
  const { error } = await client.executeSql(sql);
  if (error) throw new Error(`${sql}: ${JSON.stringify(error)}`);
}
await sleep(expiryTimeMs + 20 - Date.now());
const responses = [client.executeSql("INSERT INTO entries VALUES ('second')")];
client.sendHello(cluster.signToken({ id: "bank" }));
responses.push(
  client.executeSql("INSERT INTO entries VALUES ('third')"),
  client.executeSql("COMMIT"),
);
const outcomes = (await Promise.all(responses)).map((message) => message.error?.code ?? "ok");
const rows = (await cluster.requireSql(node, "bank", "SELECT name FROM entries")).rows[0].flat();
reportVerdict(
  rows.length !== 0 && rows.length !== 3,
  `second, third, COMMIT: ${outcomes.join(", ")}; committed rows: [${rows}]`,
);
