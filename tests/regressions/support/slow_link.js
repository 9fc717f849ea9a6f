// A proxy whose large responses share a limited bandwidth.
import { once } from "node:events";
import net from "node:net";

const UNQUEUED_BYTES_PER_RESPONSE = 128 * 1024;

/** Returns { port, downloadedBytes }, of which the second keeps growing. */
export async function startSlowLink(upstreamPort, bytesPerSecond) {
  let idleTime = 0;
  const state = { downloadedBytes: 0 };
  const link = net
    .createServer({ noDelay: true }, (client) => {
      const upstream = net.connect({ port: upstreamPort, host: "127.0.0.1", noDelay: true });
      let responseBytes = 0;
      client.on("data", () => (responseBytes = 0)).pipe(upstream);
      upstream.on("data", (chunk) => {
        client.write(chunk);
        state.downloadedBytes += chunk.length;
        responseBytes += chunk.length;
        if (responseBytes <= UNQUEUED_BYTES_PER_RESPONSE) return;
        idleTime =
          Math.max(idleTime, performance.now() - 10) + (1000 * chunk.length) / bytesPerSecond;
        upstream.pause();
        setTimeout(() => upstream.resume(), Math.max(0, idleTime - performance.now()));
      });
      for (const socket of [client, upstream])
        socket
          .on("error", () => {})
          .on("close", () => {
            client.destroy();
            upstream.destroy();
          });
    })
    .listen(0, "127.0.0.1");
  await once(link, "listening");
  state.port = link.address().port;
  return state;
}
