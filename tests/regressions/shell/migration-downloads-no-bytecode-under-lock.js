// `wakedb shell --migration` downloads the bytecode of foreign_key_check while it holds the write lock.
// With many foreign keys and a slow link, its transaction expires. CONTROL=1 omits the foreign keys.
// Bug id: client-93.
import { execFile } from "node:child_process";
import { once } from "node:events";
import net from "node:net";
import { createDatabase } from "../support/client_helpers.js";
import {
  findFreePort,
  IS_CONTROL,
  reportVerdict,
  sleep,
  startCluster,
  WAKEDB,
} from "../support/harness.js";

const BYTES_PER_MS = Number(process.env.BYTES_PER_MS ?? 500);
const columns = ["a", "b", "c", "d"].map((name) =>
  IS_CONTROL ? name : `${name} REFERENCES users`,
);
const { owner } = await createDatabase(await startCluster(), "shop", [
  "CREATE TABLE users (id TEXT PRIMARY KEY)",
  ...Array.from({ length: 250 }, (_, index) => `CREATE TABLE t${index} (${columns})`),
]);
let byteCount = 0;
const proxy = net.createServer(async (socket) => {
  const upstream = net.connect(new URL(owner.url).port, "127.0.0.1");
  socket.on("error", () => {}).pipe(upstream);
  for await (const chunk of upstream) {
    byteCount += chunk.length;
    await sleep(chunk.length / BYTES_PER_MS);
    socket.write(chunk);
  }
  socket.end();
});
await once(proxy.listen(await findFreePort(), "127.0.0.1"), "listening");
const url = `http://127.0.0.1:${proxy.address().port}`;
execFile(
  WAKEDB,
  ["shell", "shop", "--migration", "--url", url, "CREATE TABLE added (a)"],
  { env: {} },
  (error, _, stderr) =>
    reportVerdict(error !== null, `${byteCount} response bytes; ${stderr.trim()}`),
);
