// A ROLLBACK gets 503, and its transaction stays open. Later writes of the connection are acknowledged inside it, and then lost.
// TRIGGER=partition (default): the balancer sends the ROLLBACK to a node that cannot reach the stream's node for 300 ms.
// TRIGGER=iterate: no fault. The application throws while it iterates over a large result.
// Bug id: client-16.
import { once } from "node:events";
import http from "node:http";
import net from "node:net";
import path from "node:path";
import { Worker } from "node:worker_threads";

import { createDatabase, isProcessRunning, runStatements } from "../support/client_helpers.js";
import {
  IS_CONTROL,
  PROJECT_DIRECTORY,
  reportVerdict,
  restartNode,
  sendRequest,
  sleep,
  startCluster,
  waitUntil,
} from "../support/harness.js";

setTimeout(() => {
  throw new Error("the reproduction exceeded 150 s");
}, 150000);
const trigger = IS_CONTROL ? "none" : (process.env.TRIGGER ?? "partition");
const cluster = await startCluster({ nodesPerRegion: 2 });
const [streamNode, otherNode] = cluster.nodes;
const startServer = async (server) => {
  await once(server.listen(0, "127.0.0.1"), "listening");
  return server.address().port;
};

let isPartitioned = false;
const peerSockets = new Set();
const peerPort = Number(
  streamNode.argv[streamNode.argv.indexOf("--peer-listen") + 1].split(":")[1],
);
const proxyPort = await startServer(
  net.createServer((socket) => {
    if (isPartitioned) return socket.destroy();
    const upstream = net.connect(peerPort, "127.0.0.1");
    for (const [source, target] of [
      [socket, upstream],
      [upstream, socket],
    ]) {
      peerSockets.add(source);
      source
        .setNoDelay()
        .on("error", () => {})
        .on("close", () => target.destroy())
        .pipe(target);
    }
  }),
);
process.kill(streamNode.pid, "SIGTERM");
await waitUntil(() => !isProcessRunning(streamNode.pid), 30000, "the node has exited");
await restartNode(streamNode, ["--advertise-peer-address", `127.0.0.1:${proxyPort}`]);
await createDatabase(cluster, "shop", [
  "CREATE TABLE orders (id)",
  "CREATE TABLE payments (id)",
  "CREATE TABLE documents (content)",
  "WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c WHERE i < 30000) INSERT INTO documents SELECT hex(randomblob(500)) FROM c",
]);

let rollbackCount = 0;
const balancerPort = await startServer(
  http.createServer(async (request, response) => {
    const chunks = [];
    for await (const chunk of request) chunks.push(chunk);
    const body = Buffer.concat(chunks);
    const isRollback = body.includes("ROLLBACK") && rollbackCount++ === 0;
    if (isRollback && trigger === "partition") {
      isPartitioned = true;
      for (const socket of peerSockets) socket.destroy();
      setTimeout(() => {
        isPartitioned = false;
      }, 300);
      await sleep(100);
    }
    const reply = await sendRequest((isRollback ? otherNode : streamNode).url + request.url, {
      body,
    });
    response.writeHead(reply.status || 502, { "Content-Type": "application/json" }).end(reply.text);
  }),
);

// The driver is synchronous, so it has a thread of its own.
async function runApplication() {
  const {
    parentPort,
    workerData: { packagePath, url, trigger },
  } = require("node:worker_threads");
  const connection = new (require("node:module").createRequire(packagePath)("libsql"))(url);
  const getOutcome = (action) => {
    try {
      action();
      return "ok";
    } catch (error) {
      return error.message.replaceAll("\\", "").slice(0, 170);
    }
  };
  let rows;
  const transactionOutcome = getOutcome(
    connection.transaction(() => {
      connection.exec("INSERT INTO orders VALUES (1)");
      if (trigger === "iterate")
        (rows = connection.prepare("SELECT * FROM documents").iterate()).next();
      throw new Error("the application rejects the order");
    }),
  );
  await new Promise((resolve) => setTimeout(resolve, 1000));
  let acknowledgedCount = 0;
  for (let attemptIndex = 0; attemptIndex < 6; attemptIndex++) {
    if (getOutcome(() => connection.exec("INSERT INTO payments VALUES (1)")) === "ok")
      acknowledgedCount++;
  }
  parentPort.postMessage({ transactionOutcome, acknowledgedCount, hasRows: rows !== undefined });
}
const url = `${trigger === "iterate" ? streamNode.url : `http://127.0.0.1:${balancerPort}`}/db/shop/`;
const worker = new Worker(`(${runApplication})()`, {
  eval: true,
  workerData: { packagePath: path.join(PROJECT_DIRECTORY, "package.json"), url, trigger },
});
const [{ transactionOutcome, acknowledgedCount }] = await once(worker, "message");

await sleep(7000); // Above idle_transaction_timeout.
const paymentCount = Number(
  (await runStatements(streamNode, "shop", ["SELECT count(*) FROM payments"]))[0][0][0],
);
console.log(`transaction(): ${transactionOutcome}`);
reportVerdict(
  paymentCount < acknowledgedCount,
  `${acknowledgedCount} later INSERTs outside transaction() were acknowledged, and ${paymentCount} exist`,
);
