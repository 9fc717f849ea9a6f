// A proxy loses one response to a `libsql` connection outside a transaction. The driver keeps its
// used baton, so its later statements fail.
// Bug id: client-27.
import { once } from "node:events";
import { Worker } from "node:worker_threads";

import { createDatabase } from "../support/client_helpers.js";
import {
  IS_CONTROL,
  reportVerdict,
  requirePackage,
  sleep,
  startCluster,
} from "../support/harness.js";

const cluster = await startCluster();
const { owner } = await createDatabase(cluster, "app", ["CREATE TABLE items (value)"]);
// `libsql` blocks the main thread.
const proxy = new Worker(
  `const http = require("node:http");
  const { parentPort, workerData } = require("node:worker_threads");
  let requestCount = 0;
  const server = http.createServer((request, response) => {
    const isLost = ++requestCount === workerData.lostRequestNumber;
    const { method, headers } = request;
    request.pipe(http.request(workerData.url + request.url, { method, headers }, (reply) => {
      if (isLost) reply.resume().on("end", () => response.writeHead(502).end());
      else reply.pipe(response.writeHead(reply.statusCode, reply.headers));
    }));
  }).listen(0, "127.0.0.1", () => parentPort.postMessage(server.address().port));`,
  { eval: true, workerData: { url: owner.url, lostRequestNumber: IS_CONTROL ? 0 : 2 } },
);
const [port] = await once(proxy, "message");
const connection = new (requirePackage("libsql"))(`http://127.0.0.1:${port}/db/app/`);
let failureCount = 0;
for (let index = 0; index < 5; index++) {
  try {
    connection.prepare("SELECT count(*) FROM items").all();
  } catch (error) {
    console.log(error.message);
    failureCount++;
    await sleep(500);
  }
}
reportVerdict(failureCount > 1, `${failureCount} of 5 reads failed, expected at most 1`);
