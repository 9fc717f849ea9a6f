// After a draining node has closed its listener, it must answer or refuse a write from a keep-alive connection. It must not
// commit it and exit before it answers. The control starts the write before SIGTERM.
// Bug id: core-130.
import http from "node:http";
import net from "node:net";
import { IS_CONTROL, reportVerdict, sleep, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({
  settings: { peer_liveness_timeout: "20s", failure_timeout: "20s" },
});
const owner = await cluster.addNode("us-1", "us", { usesProxy: true });
await cluster.requireAdmin(owner, "PUT", "/databases/shop", {});
await cluster.requireSql(owner, "shop", "CREATE TABLE t(x)");
const node = await cluster.addNode("us-2", "us");
const agent = new http.Agent({ keepAlive: true, maxSockets: 1 });

/** Resolves to the HTTP status, or to the code of the connection's error. */
const sendStatement = (sql) =>
  new Promise((resolve) => {
    http
      .request(`${node.url}/db/shop/v3/pipeline`, { method: "POST", agent }, (response) =>
        response.resume().on("close", () => resolve(response.statusCode)),
      )
      .on("error", (error) => resolve(error.code))
      .end(JSON.stringify({ requests: [{ type: "execute", stmt: { sql } }, { type: "close" }] }));
  });

const isListenerClosed = () =>
  new Promise((resolve) => {
    const socket = net.connect(node.port, "127.0.0.1", () => {
      socket.destroy();
      resolve(false);
    });
    socket.on("error", () => resolve(true));
  });

async function startDrain() {
  node.process.kill("SIGTERM");
  await waitUntil(isListenerClosed, 30000, "the listener is closed");
  await sleep(500);
}

// The drain waits for the connections of this paused peer, which only determines when it ends.
const peer = await cluster.addNode("us-3", "us");
await cluster.requireAdmin(peer, "GET", "/usage?seconds=1");
peer.process.kill("SIGSTOP");
await sendStatement("SELECT 1");

let isLogDelayed = true;
let hasWriteStarted = false;
owner.proxy.intercept = async ({ method, url }) => {
  if (method !== "PUT" || !url.includes("/log/")) return "pass";
  hasWriteStarted = true;
  while (isLogDelayed) await sleep(20);
  return "pass";
};
if (!IS_CONTROL) await startDrain();
let outcome;
const write = sendStatement("INSERT INTO t VALUES (1)").then((value) => (outcome = value));
await waitUntil(() => hasWriteStarted || outcome, 30000, "the write starts or is refused");
if (IS_CONTROL) await startDrain();
peer.process.kill("SIGCONT");
await Promise.race([node.process.exited, sleep(4000)]);
isLogDelayed = false;
await write;

// The write lock orders this query after the delayed commit.
const { rows } = await cluster.requireSql(owner, "shop", [
  "BEGIN IMMEDIATE",
  "SELECT count(*) FROM t",
  "COMMIT",
]);
const rowCount = Number(rows[1][0][0]);
reportVerdict(
  outcome !== 200 && rowCount > 0,
  `the write got ${outcome}, and the table has ${rowCount} rows`,
);
