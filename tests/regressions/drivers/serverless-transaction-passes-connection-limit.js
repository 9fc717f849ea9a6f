// Past max_connections, a request above 4 KiB gets 503 although it has a transaction's baton.
// @tursodatabase/serverless then drops the baton, and its next statement autocommits.
// CONTROL=1 makes the statement smaller than 4 KiB.
// Bug id: client-30.
import { once } from "node:events";
import http from "node:http";
import net from "node:net";

import { createDatabase, runStatements, waitUntilServing } from "../support/client_helpers.js";
import {
  IS_CONTROL,
  reportVerdict,
  requirePackage,
  startCluster,
  waitUntil,
} from "../support/harness.js";

const MAX_CONNECTION_COUNT = 32;
const nodeFlags = [`--max-connections=${MAX_CONNECTION_COUNT}`];
const {
  owner,
  others: [fullNode],
} = await createDatabase(await startCluster({ nodesPerRegion: 2, nodeFlags }), "bank", [
  "CREATE TABLE accounts (name, balance INTEGER, note)",
  "INSERT INTO accounts VALUES ('a', 100, ''), ('b', 0, '')",
]);

// Sends the debit to `fullNode`, and every other request to `owner`.
const balancer = http.createServer(async (request, response) => {
  const body = Buffer.concat(await request.toArray());
  const { url } = body.includes("balance - 50") ? fullNode : owner;
  http
    .request(url + request.url, { method: "POST", agent: false }, (reply) => {
      console.log(`${body.length} bytes: status ${reply.statusCode}`);
      reply.pipe(response.writeHead(reply.statusCode));
    })
    .end(body);
});
await once(balancer.listen(0, "127.0.0.1"), "listening");

const openConnection = () =>
  net.connect(new URL(fullNode.url).port, "127.0.0.1").on("error", () => {});
async function isAtConnectionLimit() {
  await Promise.all(
    Array.from({ length: MAX_CONNECTION_COUNT }, () => once(openConnection(), "connect")),
  );
  const socket = openConnection();
  socket.write("GET /db/bank/v3 HTTP/1.0\r\nHost: localhost\r\n\r\n");
  return (await socket.toArray()).join("").startsWith("HTTP/1.1 503");
}
await waitUntil(isAtConnectionLimit, 30000, "a new connection is refused");

const connection = requirePackage("@tursodatabase/serverless").connect({
  url: `http://127.0.0.1:${balancer.address().port}/db/bank/`,
});
const note = "x".repeat(IS_CONTROL ? 10 : 5000);
let expectedBalances = "50 and 50";
try {
  await connection.transaction(() =>
    Promise.all([
      connection.run("UPDATE accounts SET balance = balance - 50, note = ? WHERE name = 'a'", note),
      connection.run("UPDATE accounts SET balance = balance + 50 WHERE name = 'b'"),
    ]),
  )();
} catch (error) {
  console.log(`transaction(): ${error.message}`);
  expectedBalances = "100 and 0";
}
await waitUntilServing(owner, "bank");
const [[[balances]]] = await runStatements(owner, "bank", [
  "SELECT group_concat(balance, ' and ' ORDER BY name) FROM accounts",
]);
reportVerdict(
  balances !== expectedBalances,
  `the balances are ${balances}, expected ${expectedBalances}`,
);
