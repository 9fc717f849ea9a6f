// A node that resumes from a pause must not execute the requests whose clients gave up meanwhile.
// A connection that stays open stands for a proxy. CONTROL=1 sends no such request.
// Bug id: lifecycle-03.
import { openWebSocket } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

// Above the age of 10 s at which a request on an open connection is cancelled.
const PAUSE_MS = 12000;
const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const owner = await cluster.addNode("us-1", "us");
const entryNode = await cluster.addNode("eu-1", "eu");
const buildInsert = (label) => `INSERT INTO item VALUES ('${label}')`;
await cluster.requireAdmin(owner, "PUT", "/databases/shop", {});
await cluster.requireAdmin(owner, "PUT", "/databases/other", {});
await cluster.requireSql(entryNode, "shop", "CREATE TABLE item (label)");
// Each worker of the entry node opens its connection to the owner.
await Promise.all(
  Array.from({ length: 16 }, () => cluster.requireSql(entryNode, "shop", "DELETE FROM item")),
);

// The entry node answers 504 when the owner's connection has been silent for about 2 s.
owner.process.kill("SIGSTOP");
await sleep(20);
await Promise.all(
  Array.from({ length: IS_CONTROL ? 0 : 16 }, () =>
    cluster.runSql(entryNode, "shop", buildInsert("forwarded")),
  ),
);
owner.process.kill("SIGCONT");

const webSocket = await openWebSocket(owner, "shop");
await webSocket.sendRequest({ type: "open_stream", stream_id: 1 });

const pendingRequests = [];
owner.process.kill("SIGSTOP");
if (!IS_CONTROL) {
  await sleep(100);
  // The padding makes the node read each request before it reaches the end of the connection.
  for (let index = 0; index < 16; ++index) {
    const stmt = { sql: buildInsert("WebSocket") + " ".repeat(2000) };
    webSocket.sendRequest({ type: "execute", stream_id: 1, stmt });
  }
  pendingRequests.push(
    cluster.runSql(owner, "shop", buildInsert("open connection")),
    cluster.sendAdmin(owner, "DELETE", "/databases/other"),
  );
  await sleep(1000);
  webSocket.socket.terminate();
}
await sleep(PAUSE_MS - 4000);
if (!IS_CONTROL)
  await cluster.runSql(owner, "shop", buildInsert("closed connection"), { timeoutMs: 1000 });
await sleep(3000);
owner.process.kill("SIGCONT");

const statuses = (await Promise.all(pendingRequests)).map((response) => response.status);
await cluster.requireSql(owner, "shop", buildInsert("after the pause"));
await sleep(1000);
const { rows } = await cluster.requireSql(owner, "shop", "SELECT DISTINCT label FROM item");
const { status } = await cluster.sendAdmin(owner, "GET", "/databases/other");
reportVerdict(
  rows[0].length !== 1 || status !== 200,
  `stored: [${rows[0]}]; status of the deletion's database: ${status}; responses: [${[...new Set(statuses)]}]`,
);
