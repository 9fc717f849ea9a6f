// Past max_connections, a ROLLBACK with a baton and "Expect: 100-continue" must be served, and a
// WebSocket upgrade whose body has the text `baton"` must be refused.
// CONTROL=1 omits that header and that body.
// Bug id: client-37.
import { once } from "node:events";
import http from "node:http";
import net from "node:net";

import { createDatabase } from "../support/client_helpers.js";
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
const { owner } = await createDatabase(await startCluster({ nodeFlags }), "app", ["SELECT 1"]);
const { baton } = await runPipeline(owner, "app", "BEGIN IMMEDIATE", { keepOpen: true });

const openConnection = () =>
  net.connect(new URL(owner.url).port, "127.0.0.1").on("error", () => {});
async function readStatus(request) {
  const socket = openConnection();
  socket.write(request);
  const [response] = await once(socket, "data");
  socket.destroy();
  return Number(`${response}`.split(" ")[1]);
}
async function isAtConnectionLimit() {
  for (let index = 0; index < MAX_CONNECTION_COUNT; index++) {
    // An incomplete head keeps its connection for http_io_timeout.
    openConnection().resume().write("GET /healthz HTTP/1.1\r\n");
  }
  await sleep(500);
  return (await readStatus("GET /db/app/v3 HTTP/1.0\r\nHost: localhost\r\n\r\n")) === 503;
}
await waitUntil(isAtConnectionLimit, 30000, "a new connection is refused");

const body = JSON.stringify({ baton, requests: [{ type: "execute", stmt: { sql: "ROLLBACK" } }] });
const request = http.request(`${owner.url}/db/app/v3/pipeline`, {
  method: "POST",
  agent: false,
  headers: { "Content-Length": body.length, ...(!IS_CONTROL && { Expect: "100-continue" }) },
});
if (IS_CONTROL) request.end(body);
else request.on("continue", () => request.end(body));
const [{ statusCode: rollbackStatus }] = await once(request, "response");

const upgradeBody = IS_CONTROL ? "" : 'baton"';
const upgradeStatus = await readStatus(
  "GET /db/app/ HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n" +
    "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n" +
    `Content-Length: ${upgradeBody.length}\r\n\r\n${upgradeBody}`,
);
reportVerdict(
  rollbackStatus !== 200 || upgradeStatus !== 503,
  `ROLLBACK: ${rollbackStatus}, expected 200; upgrade: ${upgradeStatus}, expected 503`,
);
