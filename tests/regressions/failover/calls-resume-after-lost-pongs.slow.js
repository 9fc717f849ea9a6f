// Large forwarded writes saturate a link with an 80 ms round trip, so the caller's send queue drops pongs. After each
// later pause of the idle primary, a small write waits 10 s and fails. CONTROL=1 omits the large writes.
// Bug id: core-50.
import { once } from "node:events";
import net from "node:net";
import { createDatabase, openWebSocket } from "../support/client_helpers.js";
import { startNode, startStore } from "../support/core_cluster.js";
import * as harness from "../support/harness.js";

const ONE_WAY_DELAY_MS = Number(process.env.RTT_MS ?? 80) / 2;
const BYTES_PER_SECOND = Number(process.env.BYTES_PER_SECOND ?? 4e6);
const LOAD_DURATION_MS = Number(process.env.LOAD_DURATION_MS ?? 30000);

async function startPeerProxy(port) {
  const server = net.createServer({ noDelay: true }, (client) => {
    const upstream = net.connect({ host: "127.0.0.1", port, noDelay: true });
    for (const [source, destination] of [
      [client, upstream],
      [upstream, client],
    ])
      source
        .on("error", () => {})
        .on("close", () => setTimeout(() => destination.destroy(), ONE_WAY_DELAY_MS))
        .on("data", (chunk) => setTimeout(() => destination.write(chunk), ONE_WAY_DELAY_MS));
    client.on("data", (chunk) => {
      if (chunk.length < 4000) return;
      client.pause();
      setTimeout(() => client.resume(), (1000 * chunk.length) / BYTES_PER_SECOND);
    });
  });
  await once(server.listen(await harness.findFreePort(), "127.0.0.1"), "listening");
  return server.address().port;
}

const store = await startStore();
const peerPort = await harness.findFreePort();
const flags = ["--threads=1", "--memory-limit=4GiB"];
const primary = await startNode(store, "primary", "us", {
  flags: [
    ...flags,
    `--peer-listen=127.0.0.1:${peerPort}`,
    `--advertise-peer-address=127.0.0.1:${await startPeerProxy(peerPort)}`,
  ],
});
const caller = await startNode(store, "caller", "eu", { flags });
await createDatabase({ nodes: [primary] }, "shop", ["CREATE TABLE sizes AS SELECT 0 AS size"]);

async function openWriter() {
  const { sendRequest } = await openWebSocket(caller, "shop");
  await sendRequest({ type: "open_stream", stream_id: 1 });
  return async (size) => {
    const args = [{ type: "text", value: "x".repeat(size) }];
    const stmt = { sql: "UPDATE sizes SET size = length(?)", args };
    return (await sendRequest({ type: "execute", stream_id: 1, stmt })).error;
  };
}

const writeValue = await openWriter();
const loadEndTime = Date.now() + (harness.IS_CONTROL ? 0 : LOAD_DURATION_MS);
await Promise.all(
  Array.from({ length: 16 }, async () => {
    const writeLargeValue = await openWriter();
    while (Date.now() < loadEndTime) {
      const error = await writeLargeValue(1500000);
      if (error) throw new Error(`a large write failed: ${error.message}`);
    }
  }),
);
const delaysMs = [];
for (let round = 0; round < 2; round++) {
  await writeValue(1);
  await harness.sleep(1000);
  primary.process.kill("SIGSTOP");
  await harness.sleep(1200);
  primary.process.kill("SIGCONT");
  await harness.sleep(500);
  const startTime = Date.now();
  const error = await writeValue(1);
  delaysMs.push(Date.now() - startTime);
  if (error) console.log(error);
}
harness.reportVerdict(
  Math.max(...delaysMs) > 2000,
  `the first write after each pause took ${delaysMs.join(" and ")} ms`,
);
