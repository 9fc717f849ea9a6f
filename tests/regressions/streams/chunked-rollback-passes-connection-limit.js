// Near max_connections, a ROLLBACK whose body is late or chunked is refused, and its transaction
// stays open. `libsql` keeps its baton, so its later writes are acknowledged and lost.
// TRIGGER=late (default): the body follows the headers after 500 ms, and the database has its share of
// the connections. TRIGGER=chunked: the node is full. CONTROL=1 sends the body with the headers.
// Bug id: client-32.
import { once } from "node:events";
import http from "node:http";
import net from "node:net";
import { Worker } from "node:worker_threads";

import { createDatabase, runStatements } from "../support/client_helpers.js";
import {
  IS_CONTROL,
  PROJECT_DIRECTORY,
  reportVerdict,
  sleep,
  startCluster,
} from "../support/harness.js";

const MAX_CONNECTION_COUNT = 200;
const isChunked = process.env.TRIGGER === "chunked";
const nodeFlags = [`--max-connections=${MAX_CONNECTION_COUNT}`];
const {
  owner,
  others: [fullNode],
} = await createDatabase(await startCluster({ nodesPerRegion: 2, nodeFlags }), "shop", [
  "CREATE TABLE orders (id)",
  "CREATE TABLE payments (id)",
]);

/** Returns whether `fullNode` accepts another connection of the database. It stays open. */
async function addConnection() {
  const body = '{"requests":[{"type":"close"}]}';
  const socket = net.connect(new URL(fullNode.url).port, "127.0.0.1").on("error", () => {});
  socket.write(
    isChunked
      ? "GET /db/shop/v3 HTTP/1.1\r\nHost: localhost\r\n\r\n"
      : `POST /db/shop/v3/pipeline HTTP/1.1\r\nHost: localhost\r\nContent-Length: ${body.length}\r\n\r\n${body}`,
  );
  return (await once(socket, "data")).toString().startsWith("HTTP/1.1 200");
}

// Sends ROLLBACK to `fullNode`, and every other request to `owner`.
const balancer = http.createServer(async (request, response) => {
  const body = Buffer.concat(await request.toArray());
  const isRollback = body.includes("ROLLBACK");
  const hasTrigger = isRollback && !IS_CONTROL;
  while (isRollback && (await addConnection()));
  const headers = hasTrigger && isChunked ? {} : { "content-length": body.length };
  const url = (isRollback ? fullNode : owner).url + request.url;
  const upstream = http.request(url, { method: "POST", agent: false, headers }, (reply) =>
    reply.pipe(response.writeHead(reply.statusCode)),
  );
  if (hasTrigger) upstream.flushHeaders();
  if (hasTrigger && !isChunked) await sleep(500);
  upstream.end(body);
});
await once(balancer.listen(0, "127.0.0.1"), "listening");

// The driver is synchronous, so it has a thread of its own.
const worker = new Worker(
  `const { parentPort, workerData } = require("node:worker_threads");
  const Database = require("node:module").createRequire(workerData.packagePath)("libsql");
  const connection = new Database(workerData.url);
  const getOutcome = (sql) => {
    try {
      connection.exec(sql);
      return "ok";
    } catch (error) {
      return error.message;
    }
  };
  parentPort.postMessage(
    ["BEGIN", "INSERT INTO orders VALUES (1)", "ROLLBACK", "INSERT INTO payments VALUES (1)"].map(getOutcome),
  );`,
  {
    eval: true,
    workerData: {
      packagePath: `${PROJECT_DIRECTORY}package.json`,
      url: `http://127.0.0.1:${balancer.address().port}/db/shop/`,
    },
  },
);
const [[, , rollbackOutcome, paymentOutcome]] = await once(worker, "message");
console.log(`ROLLBACK: ${rollbackOutcome}`);
// The write waits until no transaction has the lock.
const [, [[paymentCount]]] = await runStatements(owner, "shop", [
  "DELETE FROM orders",
  "SELECT count(*) FROM payments",
]);
reportVerdict(
  paymentOutcome === "ok" && Number(paymentCount) === 0,
  `the INSERT after the ROLLBACK: ${paymentOutcome}; stored rows: ${paymentCount}`,
);
