// A node that resumes from a pause must not execute the writes of a WebSocket that its client closed meanwhile,
// also if they exceed the socket's receive buffer. CONTROL=1 sends small messages.
// Bug id: core-18.
import { openWebSocket } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const MESSAGE_BYTES = IS_CONTROL ? 1000 : 50000;
const WRITE_COUNT = 16;
const cluster = await ManualCluster.start();
const node = await cluster.addNode("us-1", "us");
await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
await cluster.requireSql(node, "shop", "CREATE TABLE document (content)");
const stmt = { sql: `INSERT INTO document VALUES ('${"x".repeat(MESSAGE_BYTES)}')` };
const { socket, sendRequest } = await openWebSocket(node, "shop");
await sendRequest({ type: "open_stream", stream_id: 1 });

node.process.kill("SIGSTOP");
await sleep(100);
for (let index = 0; index < WRITE_COUNT; ++index)
  sendRequest({ type: "execute", stream_id: 1, stmt });
await sleep(1000);
socket.terminate();
await sleep(3000);
node.process.kill("SIGCONT");
await sleep(3000);

const { rows } = await cluster.requireSql(node, "shop", "SELECT count(*) FROM document");
reportVerdict(
  rows[0][0][0] !== "0",
  `${rows[0][0][0]} of ${WRITE_COUNT} writes took effect after their client disconnected`,
);
