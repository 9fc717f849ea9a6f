// A store behind a link with a limited upload rate. Small requests, such as heartbeats and log slots, never queue.
import { once } from "node:events";
import net from "node:net";
import path from "node:path";
import {
  createTemporaryDirectory,
  findFreePort,
  sendRequest,
  spawnProcess,
  waitUntil,
  WAKEDB,
} from "./harness.js";

/** Returns { url, storeUrl, bytesPerSecond }. Assign `bytesPerSecond` to change the limit. */
export async function startStoreBehindLink(bucket) {
  const directory = createTemporaryDirectory();
  const storePort = await findFreePort();
  spawnProcess(
    [
      WAKEDB,
      "store",
      "--data-dir",
      path.join(directory, "objects"),
      "--bucket",
      bucket,
      "--listen",
      `127.0.0.1:${storePort}`,
    ],
    path.join(directory, "store.log"),
  );
  const link = { storeUrl: `http://127.0.0.1:${storePort}`, bytesPerSecond: Infinity };
  await waitUntil(
    async () => (await sendRequest(`${link.storeUrl}/_stats`)).status === 200,
    30000,
    "the store is ready",
  );
  const UNQUEUED_BYTES_PER_REQUEST = 1024 * 1024;
  let idleTime = 0;
  const server = net
    .createServer({ noDelay: true }, (client) => {
      const upstream = net.connect({ port: storePort, host: "127.0.0.1", noDelay: true });
      let requestBytes = 0;
      client.on("data", (chunk) => {
        upstream.write(chunk);
        requestBytes += chunk.length;
        idleTime =
          Math.max(idleTime, performance.now() - 10) + (1000 * chunk.length) / link.bytesPerSecond;
        if (requestBytes <= UNQUEUED_BYTES_PER_REQUEST || idleTime <= performance.now()) return;
        client.pause();
        setTimeout(() => client.resume(), idleTime - performance.now());
      });
      upstream.on("data", () => {
        requestBytes = 0;
      });
      upstream.pipe(client);
      for (const socket of [client, upstream])
        socket
          .on("error", () => {})
          .on("close", () => {
            client.destroy();
            upstream.destroy();
          });
    })
    .listen(0, "127.0.0.1");
  await once(server, "listening");
  link.url = `http://127.0.0.1:${server.address().port}`;
  return link;
}
