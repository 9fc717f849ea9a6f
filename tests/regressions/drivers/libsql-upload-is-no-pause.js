// A `libsql` transaction never pauses, but its requests are large and its link is slow. It must commit.
// CONTROL=1 does not limit the link.
// Bug id: client-301.
import { once } from "node:events";
import net from "node:net";
import { isMainThread, parentPort, Worker, workerData } from "node:worker_threads";

import { createDatabase } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, requirePackage, startCluster } from "../support/harness.js";

const BYTES_PER_MS = 2000;
if (isMainThread) {
  const nodeFlags = ["--max-libsql-pause-time=1s"];
  const { owner } = await createDatabase(await startCluster({ nodeFlags }), "app", [
    "CREATE TABLE files (content)",
  ]);
  // `libsql` blocks the main thread.
  const link = new Worker(new URL(import.meta.url), { workerData: new URL(owner.url).port });
  const [port] = await once(link, "message");
  const connection = new (requirePackage("libsql"))(`http://127.0.0.1:${port}/db/app/`);
  let rowCount = 0;
  try {
    connection.transaction(() => {
      const insert = connection.prepare("INSERT INTO files VALUES (?)");
      for (; rowCount < 8; rowCount++) insert.run([Buffer.alloc(400000)]);
    })();
  } catch (error) {
    reportVerdict(true, `after ${rowCount} rows: ${error.message}`);
  }
  reportVerdict(false, `${rowCount} rows were committed`);
} else {
  const server = net.createServer({ noDelay: true }, (client) => {
    const upstream = net.connect({ port: workerData, host: "127.0.0.1", noDelay: true });
    upstream.pipe(client);
    client.on("data", (chunk) => {
      upstream.write(chunk);
      if (IS_CONTROL) return;
      client.pause();
      setTimeout(() => client.resume(), chunk.length / BYTES_PER_MS);
    });
    for (const socket of [client, upstream]) socket.on("error", () => {});
  });
  server.listen(0, "127.0.0.1", () => parentPort.postMessage(server.address().port));
}
