// A paused node must not execute a write whose client has left, wherever the pause interrupts its connection.
// CONTROL=1 keeps the connections open, and expects the writes.
// Bug id: core-18.
import { once } from "node:events";
import net from "node:net";
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("us-1", "us");
await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
await cluster.requireSql(node, "shop", "CREATE TABLE item (label)");

/** Returns the head and the body. */
function buildRequest(label, paddingBytes, headerLines = "") {
  const sql = `INSERT INTO item VALUES ('${label}')`;
  const requests = [{ type: "execute", stmt: { sql } }, { type: "close" }];
  const body = JSON.stringify({ requests }) + " ".repeat(paddingBytes);
  return [
    `POST /db/shop/v3/pipeline HTTP/1.1\r\nHost: localhost\r\n${headerLines}Content-Length: ${body.length}\r\n\r\n`,
    body,
  ];
}

// The bytes before and during the pause. The node responds to the first part of each.
const transfers = [
  buildRequest("before a small body", 0, "Expect: 100-continue\r\n"),
  buildRequest("before a large body", 1000000, "Expect: 100-continue\r\n"),
  [
    "GET /healthz HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1\r\n\r\n",
    `x${buildRequest("after a response", 0).join("")}`,
  ],
];
const sockets = transfers.map(([firstPart]) => {
  const socket = net.connect(node.port, "127.0.0.1");
  socket.write(firstPart);
  return socket;
});
await Promise.all(sockets.map((socket) => once(socket, "data")));
node.process.kill("SIGSTOP");
await sleep(500);
const responses = sockets.map((socket, index) => {
  socket[IS_CONTROL ? "write" : "end"](transfers[index][1]);
  return once(socket, "data");
});
await sleep(2000);
node.process.kill("SIGCONT");
await Promise.all(responses);

const { rows } = await cluster.requireSql(node, "shop", "SELECT label FROM item");
reportVerdict(rows[0].length !== (IS_CONTROL ? transfers.length : 0), `stored: [${rows[0]}]`);
