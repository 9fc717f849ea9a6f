// A ROLLBACK on a connection past max_connections must end its transaction.
// CONTROL=1 leaves the node below the limit.
// Bug id: client-16.
import { once } from "node:events";
import net from "node:net";
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sendAdmin,
  startCluster,
  waitUntil,
} from "../support/harness.js";

const MAX_CONNECTION_COUNT = 32;
const nodeFlags = [`--max-connections=${MAX_CONNECTION_COUNT}`, "--idle-transaction-timeout=60s"];
const [node] = (await startCluster({ nodeFlags })).nodes;
await sendAdmin(node, "PUT", "/databases/shop", {});
const { baton } = await runPipeline(node, "shop", ["BEGIN", "CREATE TABLE t(x)"], {
  keepOpen: true,
});

const connect = () => net.connect(new URL(node.url).port, "127.0.0.1").on("error", () => {});
async function executeOnNewConnection(baton, sql) {
  const body = JSON.stringify({
    baton,
    requests: [{ type: "execute", stmt: { sql } }, { type: "get_autocommit" }],
  });
  const socket = connect();
  socket.write(
    `POST /db/shop/v3/pipeline HTTP/1.0\r\nHost: localhost\r\nContent-Length: ${body.length}\r\n\r\n${body}`,
  );
  return (await socket.toArray()).join("");
}

async function isAtConnectionLimit() {
  await Promise.all(Array.from({ length: MAX_CONNECTION_COUNT }, () => once(connect(), "connect")));
  return (await executeOnNewConnection(null, "SELECT 1")).startsWith("HTTP/1.1 503");
}
if (!IS_CONTROL) await waitUntil(isAtConnectionLimit, 30000, "a new stream is refused");
const response = await executeOnNewConnection(baton, "ROLLBACK");
reportVerdict(
  !response.includes('"is_autocommit":true'),
  `ROLLBACK got ${response.split("\r")[0]}`,
);
