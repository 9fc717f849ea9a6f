// `libsql` sends BEGIN with get(), and a response that has a baton breaks after that line. The call fails, so the next
// write must not be acknowledged inside a transaction. CONTROL=1 sends a ROLLBACK first.
// Bug id: client-302.
import assert from "node:assert/strict";
import { once } from "node:events";
import http from "node:http";
import { buffer } from "node:stream/consumers";
import { isMainThread, parentPort, Worker, workerData } from "node:worker_threads";

import { createDatabase, runStatements } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, requirePackage, startCluster } from "../support/harness.js";

if (isMainThread) {
  const { owner } = await createDatabase(await startCluster(), "app", "CREATE TABLE items (name)");
  // `libsql` blocks the main thread.
  const proxy = new Worker(new URL(import.meta.url), { workerData: owner.url });
  const [port] = await once(proxy, "message");
  const connection = new (requirePackage("libsql"))(`http://127.0.0.1:${port}/db/app/`);
  assert.throws(() => connection.prepare("BEGIN").get());
  if (IS_CONTROL) connection.exec("ROLLBACK");
  connection.prepare("INSERT INTO items VALUES ('acknowledged')").get();
  const [rows] = await runStatements(owner, "app", "SELECT * FROM items");
  reportVerdict(rows.length === 0, `${rows.length} of 1 acknowledged rows are committed`);
} else {
  const server = http.createServer(async (request, response) => {
    const body = await buffer(request);
    const { method, headers, url } = request;
    const upstream = http.request(workerData + url, { method, headers }).end(body);
    const [reply] = await once(upstream, "response");
    const bytes = await buffer(reply);
    response.writeHead(reply.statusCode, reply.headers);
    if (!url.endsWith("cursor") || !body.includes("BEGIN")) return response.end(bytes);
    response.write(bytes.subarray(0, bytes.indexOf("\n") + 1), () => request.socket.end());
  });
  server.listen(0, "127.0.0.1", () => parentPort.postMessage(server.address().port));
}
