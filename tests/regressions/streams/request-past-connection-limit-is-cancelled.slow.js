// Past max_connections, a request with a baton is served, and must still be cancelled. A write must not commit after
// its client has disconnected, or after it has waited for over 10 s in a paused node.
// CONTROL=1 stays below the limit.
// Bug id: client-35.
import { once } from "node:events";
import net from "node:net";

import { createDatabase, openWebSocket } from "../support/client_helpers.js";
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sleep,
  startCluster,
  waitUntil,
} from "../support/harness.js";

const MAX_CONNECTION_COUNT = 32;
const nodeFlags = [`--max-connections=${MAX_CONNECTION_COUNT}`, "--idle-transaction-timeout=30s"];
const { owner } = await createDatabase(await startCluster({ nodeFlags }), "app", [
  "CREATE TABLE items (label)",
]);
const openStream = async () =>
  (await runPipeline(owner, "app", "SELECT 1", { keepOpen: true })).baton;
const batons = [await openStream(), await openStream()];
const webSocket = await openWebSocket(owner, "app");
await webSocket.sendRequest({ type: "open_stream", stream_id: 1 });
const executeSql = (sql) => webSocket.sendRequest({ type: "execute", stream_id: 1, stmt: { sql } });

const openConnection = () =>
  net.connect(new URL(owner.url).port, "127.0.0.1").on("error", () => {});
async function isAtConnectionLimit() {
  for (let index = 0; index < MAX_CONNECTION_COUNT; index++) {
    // An incomplete head keeps its connection for http_io_timeout.
    openConnection().resume().write("GET /healthz HTTP/1.1\r\n");
  }
  await sleep(500);
  const socket = openConnection();
  socket.write("GET /db/app/v3 HTTP/1.0\r\nHost: localhost\r\n\r\n");
  return (await socket.toArray()).join("").startsWith("HTTP/1.1 503");
}
async function abandonInsert(label, timeoutMs) {
  const stmt = { sql: `INSERT INTO items VALUES ('${label}')` };
  const body = JSON.stringify({ baton: batons.pop(), requests: [{ type: "execute", stmt }] });
  const socket = openConnection();
  await once(socket, "connect");
  socket.write(
    `POST /db/app/v3/pipeline HTTP/1.1\r\nHost: localhost\r\nContent-Length: ${body.length}\r\n\r\n${body}`,
  );
  await sleep(timeoutMs);
  socket.destroy();
}
if (!IS_CONTROL) await waitUntil(isAtConnectionLimit, 30000, "a new connection is refused");

await executeSql("BEGIN IMMEDIATE");
await abandonInsert("disconnected", 1500);
await sleep(1500);
await executeSql("COMMIT");
await sleep(500);

if (!IS_CONTROL) await waitUntil(isAtConnectionLimit, 30000, "a new connection is refused");
process.kill(owner.pid, "SIGSTOP");
await sleep(100);
await abandonInsert("paused", 1000);
await sleep(10500);
process.kill(owner.pid, "SIGCONT");
await sleep(3000);

const { response } = await executeSql("SELECT label FROM items");
const labels = response.result.rows.map(([cell]) => cell.value);
reportVerdict(labels.length > 0, `abandoned writes that committed: [${labels}]`);
