// A transaction counts as idle while its client uploads a statement, so it fails on every retry.
// Bug id: client-23.
import { once } from "node:events";
import net from "node:net";

import { createDatabase } from "../support/client_helpers.js";
import {
  IS_CONTROL,
  reportVerdict,
  requirePackage,
  sleep,
  startCluster,
} from "../support/harness.js";

const UPLOAD_BYTES_PER_MS = IS_CONTROL ? Infinity : 1250; // 10 Mbit/s.
const cluster = await startCluster();
const { owner } = await createDatabase(cluster, "shop", ["CREATE TABLE files (content)"]);
const proxy = net.createServer(async (socket) => {
  const upstream = net.connect(new URL(owner.url).port, "127.0.0.1");
  upstream.pipe(socket);
  for await (const chunk of socket) {
    await sleep(chunk.length / UPLOAD_BYTES_PER_MS);
    upstream.write(chunk);
  }
});
await once(proxy.listen(0, "127.0.0.1"), "listening");
const client = requirePackage("@libsql/client").createClient({
  url: `http://127.0.0.1:${proxy.address().port}/db/shop/`,
});
try {
  const transaction = await client.transaction("write");
  await transaction.execute("DELETE FROM files");
  await transaction.execute({ sql: "INSERT INTO files VALUES (?)", args: [Buffer.alloc(7e6)] });
  await transaction.commit();
  reportVerdict(false, "the transaction committed");
} catch (error) {
  if (error.code !== "STREAM_EXPIRED") throw error;
  reportVerdict(true, `a transaction that was sending throughout failed: ${error.message}`);
}
