// A request whose head waited in a paused node must be cancelled if the end of its connection follows its body.
// CONTROL=1 omits the first pause, and expects the write: a young request may close its output.
// Bug id: core-18.
import { once } from "node:events";
import net from "node:net";
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("us-1", "us");
await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
await cluster.requireSql(node, "shop", "CREATE TABLE item (label)");
const body = JSON.stringify({
  requests: [{ type: "execute", stmt: { sql: "INSERT INTO item VALUES (1)" } }, { type: "close" }],
});

if (!IS_CONTROL) node.process.kill("SIGSTOP");
await sleep(100);
const socket = net.connect(node.port, "127.0.0.1");
socket.write(
  `POST /db/shop/v3/pipeline HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\nContent-Length: ${body.length}\r\n\r\n`,
);
await once(socket, "connect");
await sleep(IS_CONTROL ? 0 : 2000);
node.process.kill("SIGCONT");
// The interim response shows that the node has read the head.
await once(socket, "data");
node.process.kill("SIGSTOP");
await sleep(100);
await once(socket.end(body), "finish");
node.process.kill("SIGCONT");
await once(socket.resume(), "close");

const { rows } = await cluster.requireSql(node, "shop", "SELECT count(*) FROM item");
reportVerdict(rows[0][0][0] !== (IS_CONTROL ? "1" : "0"), `${rows[0][0][0]} rows are stored`);
